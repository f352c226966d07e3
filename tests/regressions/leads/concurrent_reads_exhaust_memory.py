"""Concurrent small reads with large results have no common memory limit, and take a member or a
router past any bound.

Usage: concurrent_reads_exhaust_memory.py [projection|unwind] [--control]

projection: CONNECTION_COUNT clients each read one small document, with a projection that builds 10
MB. unwind: each client unwinds one document of 1 MB on the router.
Every client reads its reply at once. A node above LIMIT_MEBIBYTES is killed, as by a container's
limit.

Expected (R15, L9, E12): the requests are queued or refused with 462, and no node nears the limit
(cache_bytes is 64 MiB).
Got: a node passes the limit. The router's default is the sum of its three documented budgets; the
member's is over four times its documented bound.
--control sends the same requests over 4 connections.
"""

import collections
import concurrent.futures
import os
import sys

import bson
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor, send_command

KIND = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "projection")
CONNECTION_COUNT = int(os.environ.get("CONNECTION_COUNT", "600" if KIND == "projection" else "400"))
LIMIT_MEBIBYTES = int(os.environ.get("LIMIT_MEBIBYTES", "1536" if KIND == "projection" else "2560"))


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        cluster.connect().app.items.insert_many(
            [
                {"_id": 1, "text": "x" * 100_000},
                {"_id": 2, "text": "x" * 1_000_000, "tags": list(range(90))},
            ]
        )
        monitor = MemoryMonitor(cluster.list_nodes(), LIMIT_MEBIBYTES * MEBIBYTE)
        if KIND == "projection":
            command = {
                "find": "items",
                "filter": {"_id": 1},
                "projection": {"text": {"$concat": ["$text"] * 100}},
            }
        else:
            command = {
                "aggregate": "items",
                "cursor": {},
                "pipeline": [{"$match": {"_id": 2}}, {"$limit": 1}, {"$unwind": "$tags"}],
            }

        def send_request(_):
            if monitor.killed_names:
                return "skipped"
            try:
                reply = send_command(BASE_PORT, {**command, "$db": "app"})
                if cursor_id := reply.get("cursor", {}).get("id"):
                    send_command(
                        BASE_PORT,
                        {"killCursors": "items", "cursors": [bson.Int64(cursor_id)], "$db": "app"},
                    )
                return reply.get("code", "ok")
            except OSError:
                return "closed"

        with concurrent.futures.ThreadPoolExecutor(4 if IS_CONTROL else CONNECTION_COUNT) as pool:
            outcomes = collections.Counter(pool.map(send_request, range(CONNECTION_COUNT)))
        print(dict(outcomes), monitor.format_peaks())
        if monitor.killed_names:
            return f"{monitor.killed_names} passed {LIMIT_MEBIBYTES} MiB"


run_case(case)
