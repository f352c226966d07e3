"""An archiver and a stream that were behind at a lost majority omit live writes without an error
(K10, K11).

Usage: lagging_readers_omit_moved_writes.py [--control] [old-disks] [previous-config]

While both readers and one follower of shard0 are stopped, clients write, and the range moves to
shard1. shard0 then loses its other two disks. With `old-disks`, all three return to the same
earlier state instead. The writes survive on shard1.
Expected: the stream fails with code 286, and the archive has a gap. The changes before and after
the gap can be rolled forward. --control loses no disk, and both readers must get every write.
previous-config: the config members run WAYBILL_PREVIOUS. They cannot tell a shard whether it has
lost a move, so every recovery leaves a gap, and --control reboots no member.
"""

import os
import sys

from archive_support import Archiver, drain_stream, read_backup_documents, roll_forward, take_backup
from bson import MinKey
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case, wait_until
from pymongo.errors import OperationFailure
from recovery_support import accept_lost_entries, lose_majority, reboot_set, restore_data, save_data

HAS_OLD_DISKS = "old-disks" in sys.argv
HAS_PREVIOUS_CONFIG = "previous-config" in sys.argv


def count_events(collection, token):
    """Returns None after code 286."""
    try:
        with collection.watch(resume_after=token) as stream:
            return len(drain_stream(stream))
    except OperationFailure as error:
        if error.code != 286:
            raise
        return None


def read_rolled_keys(archiver, backup_directory, name, *arguments):
    """Returns None if the archive has a gap."""
    output_directory = os.path.join(archiver.cluster.root, name)
    result = roll_forward(
        backup_directory, archiver.archive_directory, output_directory, *arguments
    )
    if result.returncode != 0:
        assert "has a gap" in result.stderr, result.stderr
        return None
    return {document["_id"] for document in read_backup_documents(output_directory)}


def has_converged(deployment):
    status = deployment.get_status()
    return len({status[member.name]["applied_index"] for member in deployment.sets["shard0"]}) == 1


def move_writes_and_recover(deployment, client):
    if HAS_OLD_DISKS:
        reboot_set(deployment, "shard0", save_data)
    survivor = deployment.wait_for_members("shard0")[1]
    survivor.stop()
    client.app.parcels.insert_many({"_id": key} for key in range(11, 100))
    client.app.parcels.delete_one({"_id": 0})
    client.admin.command("moveRange", "app.parcels", min={"_id": MinKey()}, toShard="shard1")
    if IS_CONTROL and HAS_PREVIOUS_CONFIG:
        survivor.start()
    elif IS_CONTROL:
        reboot_set(deployment, "shard0")
    elif HAS_OLD_DISKS:
        reboot_set(deployment, "shard0", restore_data)
        accept_lost_entries(deployment, "shard0")
    else:
        lose_majority(deployment, survivor)
    deployment.wait_for_members("shard0")


def upgrade_shards_and_router(deployment):
    deployment.binary = WAYBILL
    for node in deployment.nodes.values():
        if node.role != "config":
            node.stop()
            node.start()
    for name in deployment.shard_names:
        deployment.wait_for_members(name)


def check_readers():
    binary = os.environ["WAYBILL_PREVIOUS"] if HAS_PREVIOUS_CONFIG else WAYBILL
    with Deployment(2, 1, binary=binary, balancer_enabled=False) as deployment:
        if HAS_PREVIOUS_CONFIG:
            upgrade_shards_and_router(deployment)
        client = deployment.connect()
        parcels = client.app.parcels
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        with parcels.watch() as stream:
            parcels.insert_many({"_id": key} for key in range(10))
            token = [stream.next() for _ in range(10)][-1]["_id"]
        with Archiver(deployment, BASE_PORT + 99) as archiver:
            archiver.wait_for_present()
            backup_directory = take_backup(deployment)
            archiver.wait_for_present()
            archiver.stop()
            kept_time = client.app.command("insert", "parcels", documents=[{"_id": 10}])[
                "operationTime"
            ]
            wait_until(lambda: has_converged(deployment), "shard0's followers")
            move_writes_and_recover(deployment, client)
            event_count = count_events(parcels, token)
            later_directory = take_backup(deployment, "later")
            parcels.insert_one({"_id": 100})
            archiver.start()
            archiver.wait_for_present()
        live_keys = set(range(1, 101))
        assert {document["_id"] for document in parcels.find()} == live_keys
        before = f"{kept_time.time}:{kept_time.inc + 1}"
        actual = {
            "event_count": event_count,
            "gap_count": archiver.read_log().count("archive_gap"),
            "keys": read_rolled_keys(archiver, backup_directory, "rolled"),
            "early_keys": read_rolled_keys(archiver, backup_directory, "early", "--before", before),
            "later_keys": read_rolled_keys(archiver, later_directory, "rolled-later"),
        }
        expected = {
            "event_count": 91 if IS_CONTROL else None,
            "gap_count": 0 if IS_CONTROL else 1,
            "keys": live_keys if IS_CONTROL else None,
            "early_keys": set(range(11)),
            "later_keys": live_keys,
        }
        differences = [
            f"{name}={actual[name]}, expected {value}"
            for name, value in expected.items()
            if actual[name] != value
        ]
        return "; ".join(differences) or None


run_case(check_readers)
