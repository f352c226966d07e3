"""One `$group` of 25 kB makes each member of a shard in turn allocate without bound.

The collection has one document with an 8 MB string, and the stage has 1,000 accumulators `{$first:
"$text"}`.
Expected (L8, E12): error 292 at query_memory_bytes, 100 MiB.
Got: the limit is checked only after all accumulators have taken the document, so the primary
allocates 8 GB. Under a memory limit (2 GiB here) it is killed, the router repeats the read on the
next primary, and the shard loses its majority.
--control uses 20 accumulators, which also exceed the limit.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import PyMongoError


def run_group():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(retryReads=False).freight.shipments
        collection.insert_one({"text": "x" * 8_000_000})
        monitor = MemoryMonitor(cluster.list_nodes(), 2048 * MEBIBYTE)
        accumulators = {
            f"f{index}": {"$first": "$text"} for index in range(20 if IS_CONTROL else 1000)
        }
        try:
            list(collection.aggregate([{"$group": {"_id": None, **accumulators}}]))
        except PyMongoError as error:
            print(f"code {getattr(error, 'code', None)}: {str(error)[:120]}")
        time.sleep(2)
        print(f"peaks: {monitor.format_peaks()}")
        return (
            f"exceeded 2 GiB and were killed: {monitor.killed_names}"
            if monitor.killed_names
            else None
        )


run_case(run_group)
