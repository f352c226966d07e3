"""A range that a lost majority empties is not reported and cannot be restored, if the collection
has an earlier loss that no backup could complete ("Recover from a lost majority" in the manual).

shard0 is lost, reset and restored; app.parcels was created after that backup, so its loss is
accepted. Later the collection is filled, moves to shard1 and back, and is backed up. Then
shard0 recovers from a follower that has missed the last move.
Expected: shard_ranges_lost is logged, and restore --shard loads the documents.
--control creates the collection before the first backup.
"""

from archive_support import take_backup
from bson import MinKey
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import (
    is_refused_as_lost,
    lose_majority,
    reset_shard,
    restore_shard,
    wait_for_replication,
)


def case():
    with Deployment(2, 1, balancer_enabled=False, range_removal_delay_ms=100) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels

        def move_range(shard_name):
            client.admin.command(
                "moveRange", "app.parcels", min={"_id": MinKey()}, toShard=shard_name
            )

        client.admin.command("enableSharding", "app", primaryShard="shard0")
        if IS_CONTROL:
            client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        first_backup_directory = take_backup(deployment, "first")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        reset_shard(deployment, "shard0")
        result = restore_shard(deployment, "shard0", first_backup_directory)
        assert result.returncode == (0 if IS_CONTROL else 1)
        if not IS_CONTROL:
            deployment.run("accept-loss", "shard0", "--ranges", "--yes")

        move_range("shard1")
        parcels.insert_many({"_id": key} for key in range(100))
        second_backup_directory = take_backup(deployment, "second")
        primary, survivor, _ = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        move_range("shard0")
        lose_majority(deployment, survivor)
        deployment.wait_for_members("shard0")
        assert is_refused_as_lost(parcels.find_one)
        is_logged = any(
            "shard_ranges_lost" in node.read_log() for node in deployment.sets["shard0"]
        )
        exit_status = restore_shard(deployment, "shard0", second_backup_directory).returncode
        count = parcels.count_documents({})
        if is_logged and count == 100:
            return None
        return f"loss logged: {is_logged}; exit status {exit_status}; {count} of 100 documents"


run_case(case)
