"""L10, L11: the plan of a query takes bounded memory.

Trigger: an $or of 5,000 $geoIntersects of 64 points each, on a 2dsphere index, in which each point
has ten intervals. The control has no index.
"""

import random

from harness import IS_CONTROL, Cluster, run_case

MAX_PEAK_MEBIBYTES = 500


def read_peak_mebibytes(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmHWM")) // 1024


def check_plan_memory():
    generator = random.Random(1)
    points = [[generator.uniform(20, 170), generator.uniform(-80, 80)] for _ in range(64 * 5000)]
    geometries = [
        {"type": "MultiPoint", "coordinates": points[start : start + 64]}
        for start in range(0, len(points), 64)
    ]
    query = {"$or": [{"place": {"$geoIntersects": {"$geometry": each}}} for each in geometries]}
    with Cluster(shard_count=1, router_count=1) as cluster:
        lockers = cluster.connect().test.lockers
        lockers.insert_many([{"_id": 1, "place": points[-1]}, {"_id": 2, "place": [0, 0]}])
        if not IS_CONTROL:
            lockers.create_index([("place", "2dsphere")])
        assert [locker["_id"] for locker in lockers.find(query)] == [1]
        peak = max(read_peak_mebibytes(node["pid"]) for node in cluster.list_nodes())
        print(f"the largest node took {peak} MiB")
        return f"a node took {peak} MiB" if peak > MAX_PEAK_MEBIBYTES else None


run_case(check_plan_memory)
