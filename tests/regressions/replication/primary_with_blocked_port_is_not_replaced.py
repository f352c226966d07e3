#!/usr/bin/env python3
"""A primary that accepts no inbound traffic, but can still open connections, stays primary.

Steps: in a private network namespace, drop every packet that is addressed to the listen port of
shard0's primary, as the rule `tcp dport PORT drop` on its host does. Its outbound connections still
work. Both followers and the router are healthy and reach one another.

Expected (T1, T4): a follower takes over, and writes resume within about 1 s; this script allows 10
s.
Got: the primary's heartbeats keep the followers from campaigning, and its hand-over fails because
no follower can pull from it. The shard serves neither reads nor writes.

--control also pauses the primary, so that its heartbeats stop. Requires root, unshare, ip and nft.
"""

import os
import subprocess
import sys
import threading
import time

if os.environ.get("IN_PRIVATE_NETWORK") != "1":
    os.environ["IN_PRIVATE_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

import signal

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

FAULT_DURATION_S = int(os.environ.get("FAULT_DURATION_S", "30"))
MAX_STALL_S = 10
ROUND_COUNT = 10
WRITER_COUNT = 16
LABEL_BYTES = 12 * 1024


def case():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(timeoutMS=1000).test.parcels
        collection.insert_one({"_id": 0, "count": 0})
        success_times, is_stopped = [], threading.Event()

        def write_until_stopped(key):
            while not is_stopped.is_set():
                try:
                    collection.replace_one(
                        {"_id": key}, {"label": os.urandom(LABEL_BYTES)}, upsert=True
                    )
                    success_times.append(time.monotonic())
                except PyMongoError:
                    time.sleep(0.01)

        writers = [
            threading.Thread(target=write_until_stopped, args=(key,), daemon=True)
            for key in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        # The hand-over succeeds only if no entry was in transit to the successor when the fault
        # began.
        for _ in range(ROUND_COUNT):
            time.sleep(2)
            primary = cluster.wait_for_members("shard0")[0]
            rule = f"tcp dport {primary['port']} drop"
            table = (
                "table inet fault "
                f"{{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
            )
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
            if IS_CONTROL:
                cluster.send_signal(primary, signal.SIGSTOP)
            start_time = time.monotonic()
            while (
                time.monotonic() < start_time + FAULT_DURATION_S
                and success_times[-1] < start_time + 0.2
            ):
                time.sleep(0.05)
            stall_s = time.monotonic() - start_time
            states = [
                (node["name"], node["state"], node.get("term"))
                for node in cluster.list_nodes()
                if node.get("shard")
            ]
            print(f"stall_s={stall_s:.1f} {states}", flush=True)
            subprocess.run(["nft", "flush", "ruleset"], check=True)
            cluster.send_signal(primary, signal.SIGCONT)
            if stall_s > MAX_STALL_S:
                is_stopped.set()
                return (
                    f"no write succeeded for {stall_s:.1f} s while only the port of "
                    f"{primary['name']} was blocked"
                )
        is_stopped.set()


run_case(case)
