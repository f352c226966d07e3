"""A removed shard that recovers from a lost majority serves the ranges that it gave away, and
acknowledges writes that are lost.

Usage: removed_shard_accepts_writes.py [added-again | added-before-loss] [--control]

One follower of shard1 is down while removeShard drains that shard. The other two members then lose
their disks, and all three start. A router that has not used the collection since the removal then
inserts a document.
added-again: addShard adds the shard again before the insert.
added-before-loss: it does so before the loss, so the config primary compares the shard.

Expected (B1, B3, B4, V8): a new router finds the acknowledged insert.
--control keeps the two disks.
"""

import os
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import accept_survivor, call_or_none, format_shard, restart_router

DELAY_S = float(os.environ.get("DELAY_S", "3"))


def case():
    with Deployment(2, 2, balancer_enabled=False) as deployment:
        client, idle_client = deployment.connect(0), deployment.connect(1)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.admin.command("split", "app.parcels", middle={"_id": 10})
        client.admin.command("moveChunk", "app.parcels", find={"_id": 0}, to="shard1")
        idle_client.app.parcels.insert_many({"_id": key} for key in [0, 10])
        time.sleep(0.5)
        *lost_members, survivor = deployment.wait_for_members("shard1")
        survivor.stop()
        wait_until(
            lambda: client.admin.command("removeShard", "shard1")["state"] == "completed",
            "the removal",
        )
        address = format_shard(deployment, "shard1")
        if "added-before-loss" in sys.argv:
            client.admin.command("addShard", address)
        for member in lost_members:
            member.stop()
        for member in lost_members:
            member.remove_marker()
            if not IS_CONTROL:
                member.remove_data()
        for member in [survivor, *lost_members]:
            member.start()
        if not IS_CONTROL:
            accept_survivor(deployment, survivor)
        time.sleep(DELAY_S)
        if "added-again" in sys.argv:
            call_or_none("addShard", lambda: client.admin.command("addShard", address)["ok"])
        result = call_or_none("insert", lambda: idle_client.app.parcels.insert_one({"_id": 1}))
        parcels = restart_router(deployment).app.parcels
        keys = sorted(document["_id"] for document in parcels.find())
        if not result:
            return "the router does not find the range's owner"
        if keys != [0, 1, 10]:
            return f"after the insert of _id=1 a new router's scan returns the keys {keys}"
        if "added-again" in sys.argv or "added-before-loss" in sys.argv:
            parcels.delete_one({"_id": 0})
            parcels.database.client.admin.command(
                "moveChunk", "app.parcels", find={"_id": 0}, to="shard1"
            )
            if (documents := list(parcels.find().sort("_id"))) != [{"_id": 1}, {"_id": 10}]:
                return f"after the range has moved back, the collection has {documents}"
    return None


run_case(case)
