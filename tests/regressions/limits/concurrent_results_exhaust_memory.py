"""R15, L9, E12: concurrent small commands with large results still exhaust a member.

Usage: concurrent_results_exhaust_memory.py [projection|aggregate] [--control]

400 clients each send one command whose result has 10 MB, and read the reply at once.
projection: findAndModify of the client's own document of 100 kB, with a projection.
aggregate: an aggregation of the client's own document of 100 kB, with $project.
A member above 1 GiB is killed, as by a container's limit. cache_bytes is 64 MiB.

Expected: the commands are queued or refused with 462, and no member exceeds 1 GiB.
Got: the primary exceeds it. --control sends the same commands over 4 connections.
"""

import collections
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor, send_command

KIND = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "projection")
COMMAND_COUNT = 400
PROJECTION = {"text": {"$concat": ["$text"] * 100}}


def make_command(key):
    if KIND == "aggregate":
        pipeline = [{"$match": {"_id": key}}, {"$project": PROJECTION}]
        return {"aggregate": "items", "pipeline": pipeline, "cursor": {}}
    command = {"findAndModify": "items", "update": {"$inc": {"count": 1}}}
    return {**command, "query": {"_id": key}, "fields": PROJECTION}


def case():
    with Cluster(shard_count=1, router_count=1, log_window_bytes="64MiB") as cluster:
        items = cluster.connect().app.items
        items.insert_many({"_id": key, "text": "x" * 100_000} for key in range(COMMAND_COUNT))
        members = [node for node in cluster.list_nodes() if node["name"].startswith("shard")]
        monitor = MemoryMonitor(members, 1024 * MEBIBYTE)

        def send_request(key):
            if monitor.killed_names:
                return "skipped"
            try:
                return send_command(
                    BASE_PORT, {**make_command(key), "maxTimeMS": 4000, "$db": "app"}
                ).get("code", "ok")
            except OSError:
                return "closed"

        with ThreadPoolExecutor(4 if IS_CONTROL else COMMAND_COUNT) as executor:
            outcomes = collections.Counter(executor.map(send_request, range(COMMAND_COUNT)))
        print(dict(outcomes), monitor.format_peaks())
        if monitor.killed_names:
            return f"{monitor.killed_names} exceeded 1 GiB"


run_case(case)
