"""L10, L11, D12: the work on one document is bounded, and no request stops a node.

Trigger: one $geoWithin of a polygon of 6,004 vertices against one stored polygon whose edges cross
its own. In the control the two polygons' teeth are parallel. Any reply is accepted; a node is
killed at 2 GiB, as by a container's limit.
"""

from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import PyMongoError
from shapes import make_comb

TOOTH_COUNT = 3000


def check_polygon_memory():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(retryReads=False).test.areas
        collection.insert_one({"shape": make_comb(TOOTH_COUNT)})
        monitor = MemoryMonitor(cluster.list_nodes(), 2048 * MEBIBYTE)
        region = make_comb(TOOTH_COUNT, is_transposed=not IS_CONTROL)
        try:
            collection.find_one(
                {"shape": {"$geoWithin": {"$geometry": region}}}, max_time_ms=30_000
            )
        except PyMongoError as error:
            print(str(error)[:120])
        monitor.pids.clear()
        return monitor.format_peaks() if monitor.killed_names else None


run_case(check_polygon_memory)
