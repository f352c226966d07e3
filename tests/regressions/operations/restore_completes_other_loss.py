"""`restore --shard` loads only one of two losses of a collection on one shard (V5).

shard0 is reset. Before its restore, it receives a range and loses it with a majority.
Expected: one command restores both. --control restores the reset's ranges before the second loss.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import is_refused_as_lost, lose_majority, reset_shard, restore_shard


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        client.app.parcels.insert_many({"_id": key, "hub": key} for key in range(100))
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard1")
        backup = take_backup(deployment)
        reset_shard(deployment, "shard0")
        if IS_CONTROL:
            restore_shard(deployment, "shard0", backup)

        survivor = deployment.wait_for_members("shard0")[-1]
        survivor.stop()
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard0")
        lose_majority(deployment, survivor)
        wait_until(
            lambda: is_refused_as_lost(lambda: client.app.parcels.find_one({"hub": 70})),
            "the repair",
        )
        restore_shard(deployment, "shard0", backup)
        count = client.app.parcels.count_documents({})
        return count != 100 and f"{count} of 100 documents are restored"


run_case(case)
