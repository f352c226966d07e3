"""recover-config abandons a shardCollection, whose partial copy later becomes live (B4, V6).

The config service is lost during the copy. After the recovery, the collection moves to shard1 and
is sharded there, clients delete all documents, and a range moves to shard0. Expected: no document.
--control loses the config service without a running shardCollection.
--remove-shard moves the collection with removeShard and addShard instead of moveRange.
--failover also kills shard0's primary, so that the copy need not outlast the recovery.
"""

import sys
import threading

from bson import MinKey
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, format_shard, reboot_set, remove_data, restart_router

HAS_FAILOVER = "--failover" in sys.argv
DOCUMENT_COUNT = 1000 if HAS_FAILOVER else 5000
NAME = "app.parcels"


def get_applied_index(deployment, member):
    return deployment.get_status()[member.name]["applied_index"]


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        # The index prolongs the copy, as a large collection would.
        client.app.parcels.create_index("tags")
        client.app.parcels.insert_many(
            {"_id": key, "hub": key, "tags": list(range(100))} for key in range(DOCUMENT_COUNT)
        )
        primary = deployment.wait_for_members("shard0")[0]
        if not IS_CONTROL:
            start_index = get_applied_index(deployment, primary)

            def shard_collection():
                return client.admin.command("shardCollection", NAME, key={"hub": 1})

            threading.Thread(
                target=call_or_none, args=("shardCollection", shard_collection), daemon=True
            ).start()
            wait_until(
                lambda: get_applied_index(deployment, primary) > start_index + 10, "the copy"
            )
        if HAS_FAILOVER:
            for member in [*deployment.sets["config"], primary]:
                member.stop()
            primary.start()
        reboot_set(deployment, "config", remove_data)
        arguments = [f"--shard={format_shard(deployment, name)}" for name in deployment.shard_names]
        print(deployment.run("recover-config", "--yes", *arguments).stdout)
        client = restart_router(deployment)
        if client.config.collections.find_one({"_id": NAME}):
            raise RuntimeError("the copy ended before the recovery; raise DOCUMENT_COUNT")

        if "--remove-shard" in sys.argv:
            wait_until(
                lambda: client.admin.command("removeShard", "shard0")["state"] == "completed",
                "the removal of shard0",
            )
            client.admin.command("addShard", format_shard(deployment, "shard0"))
        else:
            client.admin.command("moveRange", NAME, min={"_id": MinKey()}, toShard="shard1")
        client.admin.command("shardCollection", NAME, key={"hub": 1})
        deleted_count = client.app.parcels.delete_many({}).deleted_count
        assert deleted_count == DOCUMENT_COUNT and client.app.parcels.find_one() is None
        client.admin.command("moveRange", NAME, min={"hub": MinKey()}, toShard="shard0")
        count = len(list(client.app.parcels.find()))
        return f"{count} of {deleted_count} deleted documents have returned" if count else None


run_case(case)
