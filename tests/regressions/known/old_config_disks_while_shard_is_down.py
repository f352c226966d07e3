"""The config members start from older copies of their disks, while the shards that know the later
catalog are down.

shard0 is down while test.created gets 100 documents on shard1. Then shard0 returns, the other
shards stop, and the config members start on their copies. The argument is the number of shards.

Expected: a read of test.created is correct or fails, and so does a drop.
Got: 1 s after shard0's confirmation, or 10 s with three shards, a router found no document.
--control reboots the config members on their current disks.
"""

import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, reboot_set, restart_router, restore_data, save_data

SHARD_COUNT = int(sys.argv[1])


def stop_shards(deployment, names):
    for name in names:
        for member in deployment.sets[name]:
            member.stop()


def case():
    with Deployment(SHARD_COUNT, 1, request_timeout_ms=2000, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "test", primaryShard="shard1")
        reboot_set(deployment, "config", save_data)
        deployment.wait_for_members("config")
        client.list_database_names()
        stop_shards(deployment, ["shard0"])
        client.test.created.insert_many({"_id": key} for key in range(100))
        stop_shards(deployment, [*deployment.shard_names[1:], "config"])
        for member in deployment.sets["shard0"]:
            member.start()
        reboot_set(deployment, "config", (lambda member: None) if IS_CONTROL else restore_data)
        deployment.wait_for_members("shard0")
        time.sleep(2 if SHARD_COUNT == 2 else 11)
        collection = restart_router(deployment, retryReads=False).test.created
        count = call_or_none("count", lambda: len(list(collection.find())))
        if count not in (None, 100):
            return f"test.created has {count} of 100 documents"
        if call_or_none("drop", lambda: collection.database.command("drop", "created")):
            return "a drop was acknowledged while the collection's shard was down"
        return None


run_case(case)
