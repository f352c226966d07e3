"""/ready is 200 on a follower that is far behind, so a rolling restart by the manual stops the
shard's writes.

Steps, in a private network namespace: stop a follower, and write BACKLOG_MEGABYTES. Limit loopback
to 100 Mbit/s. Start the follower and wait for its /ready, as operations.md says. Then stop the
other follower for up to 25 s, while a client with default options inserts.

Expected (U6): /ready waits until the follower can stand in for its peer, and the client sees no
error.
Got: /ready is 200 at once. No write commits until the follower has caught up, and the insert and
its retry fail.

--control also waits until the follower has applied what its peer has.
"""

import os
import re
import subprocess
import sys
import time
import urllib.request

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import PyMongoError

BACKLOG_MEGABYTES = 350


def fetch_text(node, path):
    try:
        return (
            urllib.request.urlopen(f"http://127.0.0.1:{node['metrics_port']}{path}", timeout=2)
            .read()
            .decode()
        )
    except OSError:
        return None


def get_lag_seconds(node):
    return float(
        re.search(
            r"^waybill_member_lag_seconds (\S+)",
            fetch_text(node, "/metrics") or "waybill_member_lag_seconds inf",
            re.M,
        ).group(1)
    )


def case():
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)
    with Cluster(shard_count=1, router_count=1) as cluster:
        items = cluster.connect().app.items
        items.insert_one({})
        _, first_follower, second_follower = cluster.wait_for_members("shard0")
        cluster.run("stop-node", first_follower["name"])
        for _ in range(BACKLOG_MEGABYTES):
            items.insert_many({"payload": os.urandom(20_000)} for _ in range(50))
        subprocess.run(
            "tc qdisc add dev lo root tbf rate 100mbit burst 64kb latency 20ms".split(), check=True
        )
        cluster.start_node(first_follower)
        wait_until(lambda: fetch_text(first_follower, "/ready"), "/ready", 120)
        if IS_CONTROL:
            wait_until(
                lambda: (
                    cluster.get_node(first_follower["name"]).get("applied_index", 0)
                    >= cluster.get_node(second_follower["name"])["applied_index"]
                ),
                "the catch-up",
                120,
            )
        print(
            [
                (node["name"], node["state"], node.get("applied_index"))
                for node in cluster.list_nodes()
                if "shard" in node["name"]
            ],
            f"lag={get_lag_seconds(first_follower)} s",
        )
        cluster.run("stop-node", second_follower["name"])
        start_time = time.monotonic()
        try:
            items.insert_one({})
        except PyMongoError as error:
            return (
                f"an insert failed after {time.monotonic() - start_time:.1f} s: {str(error)[:150]}"
            )
        finally:
            print(f"the insert took {time.monotonic() - start_time:.2f} s")
            subprocess.run("tc qdisc del dev lo root".split(), check=True)


if os.environ.get("HAS_PRIVATE_NETWORK") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**os.environ, "HAS_PRIVATE_NETWORK": "1"},
    )
run_case(case)
