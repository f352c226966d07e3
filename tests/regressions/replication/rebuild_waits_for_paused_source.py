#!/usr/bin/env python3
"""A shard stops for two minutes if its primary freezes while a follower rebuilds from it.

Steps: stop a follower until it falls off the log, and start it again with its disk and marker, so
it is not recovering. While it copies the checkpoint, pause the primary with SIGSTOP and leave it
paused. The other follower wins the election at once, with the rebuilding member's vote.

Expected (T1, R6, B10): the member restarts its copy from the new primary, and the shard serves
again after the time of one copy, about 5 s; this script allows 40 s.
Got: the member waits 120 s for the paused source, and acknowledges nothing meanwhile, so the new
primary serves neither reads nor writes.

--control kills the primary instead of pausing it.
"""

import os
import signal
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import PyMongoError

MAX_STALL_S = 40
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "45"))


def read_log(node):
    with open(node["log_file"]) as log:
        return log.read()


def case():
    with Cluster(
        shard_count=1, router_count=1, log_window_bytes="8MiB", maintenance_bytes_per_second="32MiB"
    ) as cluster:
        collection = cluster.connect().test.parcels
        collection.insert_one({"_id": "first"})
        primary, _, follower = cluster.wait_for_members("shard0")
        cluster.run("stop-node", follower["name"])
        for batch in range(60):
            collection.insert_many(
                [{"_id": batch * 100 + key, "label": os.urandom(10_000)} for key in range(100)]
            )
        time.sleep(3)
        primary = next(
            node
            for node in cluster.list_nodes()
            if node.get("shard") and node["state"] == "primary"
        )
        cluster.start_node(follower)
        wait_until(lambda: "rebuild_started" in read_log(follower), "the rebuild to start")
        time.sleep(0.5)
        if "rebuild_finished" in read_log(follower):
            raise RuntimeError("the rebuild ended before the fault")
        cluster.send_signal(primary, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
        start_time = time.monotonic()
        collection = cluster.connect(timeoutMS=2000).test.parcels
        while time.monotonic() < start_time + OBSERVATION_S:
            try:
                collection.update_one({"_id": "first"}, {"$inc": {"count": 1}})
                break
            except PyMongoError:
                time.sleep(0.1)
        stall_s = time.monotonic() - start_time
        print(f"stall_s={stall_s:.1f}\n" + cluster.run("status", check=False).stdout)
        print(
            "".join(
                line
                for line in read_log(follower).splitlines(True)
                if "rebuild" in line or "following" in line
            )
        )
        if stall_s > MAX_STALL_S:
            return (
                f"no write succeeded for {stall_s:.0f} s although two members ran and were not "
                "recovering"
            )


run_case(case)
