"""The config members start empty while every shard is down, and addShard registers an unused shard.

Expected: a read of an existing collection is correct or fails.
Got: a restarted router finds no document, until a former shard starts.
--control keeps the former shard running.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import (
    call_or_none,
    reboot_set,
    remove_data,
    restart_router,
    start_unregistered_shard,
)


def case():
    with Deployment(1, 1, request_timeout_ms=4000) as deployment:
        deployment.connect().test.parcels.insert_many({"_id": key} for key in range(100))
        fresh_shard = start_unregistered_shard(deployment, "shard1")
        for member in [] if IS_CONTROL else deployment.sets["shard0"]:
            member.stop()
        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        client = restart_router(deployment)
        call_or_none("addShard", lambda: client.admin.command("addShard", fresh_shard)["ok"])
        count = call_or_none("count", lambda: len(list(client.test.parcels.find())))
        return count not in (None, 100) and f"find returns {count} of 100 documents"


run_case(case)
