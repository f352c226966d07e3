#!/usr/bin/env python3
"""A primary that no router reaches offers its role only to a follower that cannot take it.

Steps: in a private network namespace, drop the connections that the router and one follower open to
the primary. The other follower reaches every node. Each follower is tried in a cluster of its own.

Expected (T4: unreachable from routers, 1 s): the primary hands over to the follower that can sync.
This script allows 20 s.
Got: it chooses the same follower at every attempt, logs transfer_failed, and the shard serves
nothing.

--control drops only the router's connections. Requires root, unshare, ip and nft.
"""

import os
import subprocess
import sys
import time

if os.environ.get("IN_PRIVATE_NETWORK") != "1":
    os.environ["IN_PRIVATE_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError

MAX_STALL_S = 20


def drop_connections(source, target):
    rule = f"add rule inet fault output meta skgid {source.port} tcp dport {target.port} drop"
    subprocess.run(["nft", rule], check=True)


def measure_stall(follower_index):
    subprocess.run(
        [
            "nft",
            (
                "flush ruleset; add table inet fault; add chain inet fault output { type filter "
                "hook output priority 0; }"
            ),
        ],
        check=True,
    )
    with Deployment(uses_groups=True, balancer_primary_interval_ms=0) as deployment:
        collection = deployment.connect(timeoutMS=2000).test.parcels
        collection.insert_one({"_id": 0})
        primary, *followers = deployment.wait_for_members("shard0")
        if not IS_CONTROL:
            drop_connections(followers[follower_index], primary)
        for _ in range(100):
            collection.update_one({"_id": 0}, {"$inc": {"count": 1}})
            time.sleep(0.01)
        drop_connections(deployment.routers[0], primary)
        start_time = time.monotonic()
        while time.monotonic() < start_time + MAX_STALL_S:
            try:
                collection.update_one({"_id": 0}, {"$inc": {"count": 1}})
                break
            except PyMongoError:
                time.sleep(0.05)
        stall_s = time.monotonic() - start_time
        print(
            (
                f"follower={followers[follower_index].name} stall_s={stall_s:.1f} "
                f"{primary.read_log().splitlines()[-1]}"
            ),
            flush=True,
        )
        return stall_s


def case():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for follower_index in (0, 1) * 4:
        if measure_stall(follower_index) >= MAX_STALL_S:
            return (
                f"no write succeeded for {MAX_STALL_S} s although one follower reached every node"
            )


run_case(case)
