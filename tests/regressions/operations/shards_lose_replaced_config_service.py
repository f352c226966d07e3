"""Follows 'Replace a member by hand' in operations.md for each config member in turn, which says
that no restart is needed. The shards then need the config service for the first time.

Expected: a recreation, a move, an indexed write after a failover, and a new global index succeed.
Got: the last two never do, because the shards ask the addresses that they read at their start.
--control restarts the shards' members after the replacements.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo import timeout
from pymongo.errors import PyMongoError
from recovery_support import call_or_none

OPERATION_TIMEOUT_S = 15


def check_operations():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
        parcels.insert_many([{"_id": key, "code": key} for key in range(20)])
        parcels.create_index("reference", **{"global": True})
        for index, member in enumerate(deployment.sets["config"]):
            deployment.replace_member(member, f"config-{3 + index}")
            member.stop()
            deployment.write_settings()
            wait_until(lambda: call_or_none("list", client.ravelo.list_collection_names), "a list")
        if IS_CONTROL:
            for name in deployment.shard_names:
                for member in deployment.sets[name]:
                    member.stop()
                    member.start()
                deployment.wait_for_members(name)

        def move_range():
            uuid = client.config.collections.find_one({"_id": parcels.full_name})["uuid"]
            chunk = client.config.chunks.find_one({"uuid": uuid, "shard": "shard0"})
            bounds = {"min": chunk["min"], "max": chunk["max"]}
            client.admin.command("moveRange", parcels.full_name, **bounds, toShard="shard1")
            parcels.update_many({}, {"$inc": {"count": 1}})

        def recreate_collection():
            client.ravelo.other.insert_one({})
            client.ravelo.other.drop()
            client.ravelo.other.insert_one({})

        def write_after_failover():
            for name in deployment.shard_names:
                deployment.run("step-down", name)
            parcels.insert_one({"reference": 1})

        def create_global_index():
            parcels.create_index("code", **{"global": True})
            parcels.insert_one({"code": -1})

        failures = []
        for run_operation in (
            recreate_collection,
            move_range,
            write_after_failover,
            create_global_index,
        ):
            try:
                with timeout(OPERATION_TIMEOUT_S):
                    run_operation()
            except PyMongoError as error:
                failures.append(f"{run_operation.__name__}: {str(error)[:200]}")
        return "\n".join(failures)


run_case(check_operations)
