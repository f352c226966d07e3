"""A shard is removed and added again, and its range returns with a document deleted and the others
updated. Then the shard recovers from a disk that is older than its removal.

Expected: the range is refused as lost, or has its current documents. In the control, the range
moves away and back without a removal.
"""

from archive_support import remove_shard
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, format_shard, lose_majority, wait_for_replication


def case():
    with Deployment(2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        items = client.app.items

        def move_range(shard_name):
            client.admin.command("moveRange", "app.items", min={"_id": 0}, toShard=shard_name)

        client.admin.command("shardCollection", "app.items", key={"_id": 1})
        items.insert_many({"_id": key, "version": 1} for key in range(10))
        move_range("shard1")
        primary, survivor, _ = deployment.wait_for_members("shard1")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        if IS_CONTROL:
            move_range("shard0")
        else:
            client.admin.command("balancerStart")
            remove_shard(client, "shard1")
            client.admin.command("balancerStop")
        # shard0 acknowledges these writes.
        items.delete_one({"_id": 0})
        items.update_many({}, {"$set": {"version": 2}})
        if not IS_CONTROL:
            client.admin.command("addShard", format_shard(deployment, "shard1"))
        move_range("shard1")
        lose_majority(deployment, survivor)
        documents = call_or_none("find", lambda: list(items.find()))
        if documents not in (None, [{"_id": key, "version": 2} for key in range(1, 10)]):
            return "the shard serves its copy from before the removal"
        return None


run_case(case)
