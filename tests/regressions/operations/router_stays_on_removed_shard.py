"""A router never leaves a removed shard that has lost both an incoming move and its removal.

Usage: router_stays_on_removed_shard.py [added-again] [--control]

shard1 has held a range and given it away. One follower is then down while the range returns and
removeShard drains it. The other two members lose their disks, and all three start. A router that
last used the collection before the removal then inserts into that range, which shard0 serves.
added-again: addShard adds shard1 again before the inserts.

Expected (B3, T1, T3): the router refreshes its map, and an insert succeeds.
--control keeps the two disks.
"""

import os
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, format_shard, lose_majority, reboot_set, restart_router

ATTEMPT_COUNT = int(os.environ.get("ATTEMPT_COUNT", "1"))


def case():
    with Deployment(2, 2, balancer_enabled=False) as deployment:
        client, idle_client = deployment.connect(0), deployment.connect(1, retryWrites=False)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.admin.command("split", "app.parcels", middle={"_id": 10})
        for shard_name in ["shard1", "shard0"]:
            client.admin.command("moveChunk", "app.parcels", find={"_id": 0}, to=shard_name)
        time.sleep(1)
        survivor = deployment.wait_for_members("shard1")[-1]
        survivor.stop()
        client.admin.command("moveChunk", "app.parcels", find={"_id": 0}, to="shard1")
        idle_client.app.parcels.insert_one({"_id": 0})
        wait_until(
            lambda: client.admin.command("removeShard", "shard1")["state"] == "completed",
            "the removal",
        )
        if IS_CONTROL:
            reboot_set(deployment, "shard1")
        else:
            lose_majority(deployment, survivor)
        time.sleep(3)
        if "added-again" in sys.argv:
            client.admin.command("addShard", format_shard(deployment, "shard1"))
            time.sleep(1)
        restart_router(deployment).app.parcels.insert_one({"_id": 1})
        start_time = time.monotonic()
        for _ in range(ATTEMPT_COUNT):
            if call_or_none("insert", lambda: idle_client.app.parcels.insert_one({"_id": 2})):
                return None
        return f"the idle router's inserts failed for {time.monotonic() - start_time:.0f} s"


run_case(case)
