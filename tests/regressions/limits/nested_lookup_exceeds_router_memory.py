"""One aggregation has three nested $lookup pipelines with variables, on 3,000 small documents.

Expected: the router's memory stays near max_running_query_bytes, whether or not the query succeeds.
Got: it grows by hundreds of mebibytes per second, because concurrent subqueries are not summed.
--control has one $lookup.
"""

import contextlib

from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import PyMongoError

MAX_RESIDENT_BYTES = 512 * MEBIBYTE


def case():
    with Cluster(1, 1, max_running_query_bytes="64MiB", query_memory_bytes="32MiB") as cluster:
        items = cluster.connect(retryReads=False).app.items
        items.insert_many({"_id": key} for key in range(3000))
        pipeline = []
        for _ in range(1 if IS_CONTROL else 3):
            stages = [*pipeline, {"$set": {"parent": "$$key"}}]
            lookup = {"from": "items", "let": {"key": "$_id"}, "pipeline": stages, "as": "rows"}
            pipeline = [{"$lookup": lookup}]
        monitor = MemoryMonitor([cluster.get_node("router-0")], MAX_RESIDENT_BYTES)
        with contextlib.suppress(PyMongoError):
            list(items.aggregate([*pipeline, {"$match": {"rows": 1}}], maxTimeMS=5000))
        if monitor.killed_names or monitor.list_exited_names():
            return f"the router has exited, or was killed at its limit: {monitor.format_peaks()}"
        return None


run_case(case)
