#!/usr/bin/env python3
"""A member that accepts no inbound traffic wins an election, and the shard never serves again.

Steps: in a private network namespace, drop every packet that is addressed to the listen port of one
follower. The shard goes on serving. Then the primary's process is killed, and restarts 2 s later.

Expected (T1): the two reachable members, a healthy majority, serve again within a few seconds.
Got: the blocked member wins the election through its outbound connections. Nobody can pull from it,
so it never commits, but its heartbeats keep the others from campaigning, and it never steps down.

--control pauses that follower instead of only blocking its port. Requires root, unshare, ip and
nft.
"""

import os
import signal
import subprocess
import sys
import time

if os.environ.get("IN_PRIVATE_NETWORK") != "1":
    os.environ["IN_PRIVATE_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

MAX_STALL_S = 30


def case():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(timeoutMS=2000).test.parcels
        collection.insert_one({"_id": 0})
        primary, follower, _ = cluster.wait_for_members("shard0")
        rule = f"tcp dport {follower['port']} drop"
        table = (
            f"table inet fault {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
        )
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        if IS_CONTROL:
            cluster.send_signal(follower, signal.SIGSTOP)
        collection.insert_one({"_id": 1})
        time.sleep(2)
        cluster.kill_node(primary)
        time.sleep(2)
        cluster.start_node(primary)
        deadline = time.monotonic() + MAX_STALL_S
        while time.monotonic() < deadline:
            try:
                collection.update_one({"_id": 0}, {"$inc": {"count": 1}})
                return None
            except PyMongoError:
                time.sleep(0.1)
        print(cluster.run("status", check=False).stdout)
        return (
            f"no write succeeded for {MAX_STALL_S} s while only the port of {follower['name']} "
            "was blocked"
        )


run_case(case)
