"""One `find` with a list of regular expressions allocates without bound.

The filter is `{code: {$in: [/(?:ab|cd){500}N/, ...]}}` with 300,000 patterns of 20 bytes, 9 MB in
all.
Expected (E12, L6): a result or a refusal, and no node above 4 GiB.
Got: each pattern compiles to about 28 kB, and nothing limits the sum. A node exceeds 4 GiB and is
killed.
--control sends 3,000 patterns.
"""

import time

from bson import Regex
from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import PyMongoError


def run_find():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(retryReads=False).freight.shipments
        collection.insert_one({"code": "x"})
        monitor = MemoryMonitor(cluster.list_nodes(), 4096 * MEBIBYTE)
        patterns = [
            Regex(f"(?:ab|cd){{500}}{index}") for index in range(3000 if IS_CONTROL else 300_000)
        ]
        try:
            print(collection.find_one({"code": {"$in": patterns}}))
        except PyMongoError as error:
            print(f"code {getattr(error, 'code', None)}: {str(error)[:120]}")
        # A cancelled compilation continues in the background.
        deadline = time.monotonic() + 20
        while not monitor.killed_names and time.monotonic() < deadline:
            time.sleep(0.1)
        print(f"peaks: {monitor.format_peaks()}")
        return (
            f"exceeded 4 GiB and were killed: {monitor.killed_names}"
            if monitor.killed_names
            else None
        )


run_case(run_find)
