"""After a lost majority, a range that had moved away and back serves its former copy; the loss is
not logged and cannot be restored (operations.md, "Recover from a lost majority").

One follower of shard0 stops. The range moves to shard1, which acknowledges 100 inserts and a
delete; a backup holds them. The range moves back, and shard0 recovers from that follower.
Expected: reads are refused, and shard_ranges_lost is logged. restore --shard loads the backup's
documents, but deletes the former copy only with --replace-outdated.
With --accept-loss, the operator keeps the former copy instead.
--control stops the follower after the first move.
"""

import sys
import time

from archive_support import take_backup
from bson import MinKey
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import is_refused_as_lost, lose_majority, restore_shard


def case():
    with Deployment(2, 1, balancer_enabled=False, range_removal_delay_ms=100) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels

        def move_range(shard_name):
            client.admin.command(
                "moveRange", "app.parcels", min={"_id": MinKey()}, toShard=shard_name
            )

        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        parcels.insert_one({"_id": "deleted"})
        if IS_CONTROL:
            move_range("shard1")
        time.sleep(0.5)
        survivor = deployment.wait_for_members("shard0")[1]
        survivor.stop()
        move_range("shard1")
        parcels.insert_many({"_id": key} for key in range(100))
        parcels.delete_one({"_id": "deleted"})
        backup_directory = take_backup(deployment)
        move_range("shard0")
        lose_majority(deployment, survivor)
        if not is_refused_as_lost(parcels.find_one):
            return f"the range is served with {list(parcels.find())}"
        is_logged = any(
            "shard_ranges_lost" in node.read_log() for node in deployment.sets["shard0"]
        )
        result = restore_shard(deployment, "shard0", backup_directory)
        if not IS_CONTROL:
            if result.returncode != 1 or "--replace-outdated" not in result.stdout:
                return "the former copy was replaced without --replace-outdated"
            if "--accept-loss" in sys.argv:
                deployment.run("accept-loss", "shard0", "--ranges", "--yes")
                found = list(parcels.find())
                return found != [{"_id": "deleted"}] and f"the kept copy has {found}"
            restore_shard(deployment, "shard0", backup_directory, "--replace-outdated")
        keys = {document["_id"] for document in parcels.find()}
        if is_logged and keys == set(range(100)):
            return None
        return f"shard_ranges_lost logged: {is_logged}; the collection holds {keys}"


run_case(case)
