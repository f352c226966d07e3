"""A shard that recovers from a disk of 69cc460 is never compared with the catalog (B3, B4, V8).

The operator copies shard0's data directories, and upgrades from 69cc460. After catalog commands,
shard0 loses its disks and starts on the copies, as 'Recover from a lost majority' permits.
Expected: the shard first gets the moves, drops and indexes that it has lost.
--control takes the copies after the upgrade.
--survivor keeps one follower down from before the upgrade, and empties the other two.
"""

import os
import signal
import sys
import time

from archive_support import take_backup
from harness import IS_CONTROL, run_case, run_waybill
from pymongo.errors import DuplicateKeyError, PyMongoError
from recovery_support import accept_lost_entries, reboot_set, remove_data, restore_data, save_data
from saved_state import SavedDeployment

HAS_SURVIVOR = "--survivor" in sys.argv
NAMES = ("donated", "received", "dropped", "indexed")


def move_upper_half(client, name, shard):
    client.admin.command("moveRange", f"app.{name}", min={"hub": 50}, toShard=shard)


def create_collections(client):
    client.admin.command("enableSharding", "app", primaryShard="shard0")
    for name in NAMES:
        client.admin.command("shardCollection", f"app.{name}", key={"hub": 1})
        client.app[name].insert_many({"_id": key, "hub": key, "code": 0} for key in range(100))
    move_upper_half(client, "received", "shard1")


def change_catalog(client):
    move_upper_half(client, "donated", "shard1")
    move_upper_half(client, "received", "shard0")
    client.admin.command("enableSharding", "staging", primaryShard="shard1")
    client.staging.parcels.insert_many({"_id": key, "hub": key} for key in range(100))
    client.admin.command("renameCollection", "staging.parcels", to="app.dropped", dropTarget=True)
    client.app.indexed.create_index([("hub", 1), ("code", 1)], unique=True)


def create_state(deployment):
    create_collections(deployment.connect())
    time.sleep(0.5)


def upgrade_nodes(deployment):
    old_members = [] if IS_CONTROL else deployment.sets["shard0"][: 1 if HAS_SURVIVOR else 3]
    for member in old_members:
        save_data(member)
    for node in deployment.nodes.values():
        if not (HAS_SURVIVOR and node in old_members):
            node.start()
    for name in NAMES:
        assert deployment.connect().app[name].count_documents({}) == 100


def preserve_disks(deployment):
    for member in deployment.sets["shard0"][: 1 if HAS_SURVIVOR else 3]:
        member.stop(signal.SIGTERM)
        save_data(member)
        if not HAS_SURVIVOR:
            member.start()
            deployment.wait_for_members("shard0")


def check_collection(client, idle_client, name):
    document = {"_id": 1000, "hub": 70, "code": 0}
    try:
        idle_client.app[name].insert_one(document)
    except DuplicateKeyError:
        return None
    if name == "indexed":
        return "the listed unique index accepted a duplicate"
    if client.app[name].find_one(document) is None:
        return "an insert that was acknowledged after the recovery is not found"
    count = len(list(client.app[name].find()))
    return count != 101 and f"{count} documents, expected 101"


def case():
    settings = {"balancer_enabled": False, "request_timeout_ms": 4000}
    with SavedDeployment(
        "four_collections", "69cc460", create_state, 2, 2, **settings
    ) as deployment:
        upgrade_nodes(deployment)
        backup_directory = take_backup(deployment)
        if IS_CONTROL:
            # The config primary has claimed the shard with its catalog version after this command.
            deployment.connect().app.create_collection("claimed")
            time.sleep(0.5)
            preserve_disks(deployment)
        client, idle_client = deployment.connect(0), deployment.connect(1, retryWrites=False)
        for name in NAMES:
            idle_client.app[name].find_one()
        change_catalog(client)

        def change_member(member):
            has_copy = os.path.exists(member.data_directory + ".saved")
            (restore_data if has_copy else remove_data)(member)

        reboot_set(deployment, "shard0", change_member)
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        deployment.run("finalize-upgrade")
        arguments = [*deployment.target_arguments, "--input", backup_directory, "--shard", "shard0"]
        result = run_waybill("restore", *arguments, check=False)
        print(f"restore exits with {result.returncode}: {result.stdout}{result.stderr}")
        failures = []
        for name in NAMES:
            try:
                failure = check_collection(client, idle_client, name)
            except PyMongoError as error:
                failure = str(error)[:150]
            if failure:
                failures.append(f"{name}: {failure}")
        print(f"cluster status exits with {deployment.run('status', check=False).returncode}")
        return "; ".join(failures)


run_case(case)
