"""E12: one client's sequential queries with many regular expressions take a router past 4 GiB.

The client repeats one aggregation of 60 kB, whose 2,000 patterns are within the limit of 64 MiB.
No cursor stays open, and no two commands overlap.
Expected: the router's memory stays constant.
Got: it grows by the size of the compiled patterns with each command, until the router is killed;
this script does that at 1 GiB. --control sends the same number of patterns in commands of 100 each.
"""

from bson import Regex
from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import AutoReconnect

PATTERN_COUNT, COMMAND_COUNT = (100, 400) if IS_CONTROL else (2000, 20)


def repeat_aggregation():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(retryReads=False).freight.shipments
        collection.insert_one({"code": "x"})
        monitor = MemoryMonitor(cluster.list_nodes(), 1024 * MEBIBYTE)
        patterns = [Regex(f"(?:ab|cd){{500}}{index}") for index in range(PATTERN_COUNT)]
        for index in range(COMMAND_COUNT):
            try:
                list(collection.aggregate([{"$match": {"code": {"$in": patterns}}}]))
            except AutoReconnect:
                if not monitor.killed_names:
                    raise
                return f"{monitor.killed_names} exceeded 1 GiB in command {index + 1}"
        print(f"peaks: {monitor.format_peaks(0)}")
    return None


run_case(repeat_aggregation)
