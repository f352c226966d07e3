"""shardCollection with a hashed key gives ranges to a shard that is down.

Expected (T1): the collection is created on the two shards that serve. Once the third is back, the
next collection has ranges on all three.
Got: code 262, and the name could be neither used nor dropped until the shard returned.
--control stops only one member of the shard.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none


def shard_collection(client, name):
    """Returns the number of shards that own ranges, or None if the command fails."""
    command = {"shardCollection": name, "key": {"_id": "hashed"}}
    if not call_or_none(name, lambda: client.admin.command(command)):
        return None
    uuid = client.config.collections.find_one({"_id": name})["uuid"]
    return len({chunk["shard"] for chunk in client.config.chunks.find({"uuid": uuid})})


def case():
    with Deployment(3, 1, request_timeout_ms=4000, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("enableSharding", "other", primaryShard="shard1")
        stopped_members = deployment.wait_for_members("shard1")[2 if IS_CONTROL else 0 :]
        for member in stopped_members:
            member.stop()
        for database in ("app", "other", "new"):
            owner_count = shard_collection(client, f"{database}.parcels")
            if owner_count != (3 if IS_CONTROL else 2):
                return f"{database}.parcels has {owner_count} owners"
            client[database].parcels.insert_many({"_id": key} for key in range(100))
        for member in stopped_members:
            member.start()
        deployment.wait_for_members("shard1")
        if (owner_count := shard_collection(client, "app.later")) != 3:
            return f"app.later has {owner_count} owners"
    return None


run_case(case)
