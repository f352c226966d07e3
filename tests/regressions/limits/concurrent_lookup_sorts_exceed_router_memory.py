"""A $lookup runs 16 subqueries at once, and each sorts 48 MB on the router.

Expected: the query is refused, and the router's memory stays near max_running_query_bytes.
Got: the router holds all 16 sorts, because only the largest was charged.
--control has one subquery, which succeeds.
"""

from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import PyMongoError

MAX_RESIDENT_BYTES = 512 * MEBIBYTE


def case():
    with Cluster(1, 1, max_running_query_bytes="96MiB", query_memory_bytes="64MiB") as cluster:
        database = cluster.connect(retryReads=False).app
        database.items.insert_many({"rank": -key, "text": "x" * 48_000} for key in range(1000))
        database.keys.insert_many({"_id": key} for key in range(1 if IS_CONTROL else 16))
        stages = [
            {"$sort": {"rank": 1}},
            {"$group": {"_id": "$$key", "size": {"$sum": {"$strLenBytes": "$text"}}}},
        ]
        lookup = {"from": "items", "let": {"key": "$_id"}, "pipeline": stages, "as": "rows"}
        monitor = MemoryMonitor([cluster.get_node("router-0")], MAX_RESIDENT_BYTES)
        outcome = "success"
        try:
            list(database.keys.aggregate([{"$lookup": lookup}]))
        except PyMongoError as error:
            outcome = str(error)
        if monitor.killed_names or monitor.list_exited_names():
            return f"the router has exited, or was killed at its limit: {monitor.format_peaks()}"
        expected = "success" if IS_CONTROL else "max_running_query_bytes"
        return None if expected in outcome else f"expected {expected}, got {outcome}"


run_case(case)
