"""After a router's clean stop, the snapshot of its cursor blocks reclamation on a member (R12).

Usage: stopped_router_keeps_snapshot.py [--control]

A router stops on SIGTERM with one idle index scan. Another collection is then dropped.
Expected: every member frees its table files. Got: the primary keeps them, though no cursor exists.
The control closes the cursor before the stop.
"""

import os
import signal

from damage_support import list_data_files
from harness import IS_CONTROL, Cluster, is_running, run_case, wait_until

MIN_TABLE_MIB = 20
TIMEOUT_S = 20


def measure_table_mib(member):
    byte_count = 0
    for path in list_data_files(member):
        try:
            byte_count += os.path.getsize(path)
        except FileNotFoundError:
            pass
    return byte_count >> 20


def check_reclamation():
    with Cluster(shard_count=1, router_count=2, range_removal_delay_ms=500) as cluster:
        parcels = cluster.connect(0).tracking.parcels
        labels = cluster.connect(1).tracking.labels
        parcels.create_index("rank")
        parcels.insert_many({"rank": rank} for rank in range(1000))
        labels.insert_many({"image": os.urandom(100_000)} for _ in range(600))
        members = cluster.wait_for_members("shard0")
        wait_until(lambda: min(map(measure_table_mib, members)) >= MIN_TABLE_MIB, "table files")

        cursor = parcels.find({"rank": {"$gte": 0}}, batch_size=10)
        next(cursor)
        if IS_CONTROL:
            cursor.close()
        router = next(node for node in cluster.list_nodes() if node["name"].startswith("router"))
        cluster.send_signal(router, signal.SIGTERM)
        wait_until(lambda: not is_running(router["pid"]), "the router to exit")
        labels.drop()
        wait_until(lambda: max(map(measure_table_mib, members[1:])) == 0, "followers to reclaim")
        try:
            wait_until(lambda: measure_table_mib(members[0]) == 0, "reclamation", TIMEOUT_S)
        except TimeoutError:
            return f"the primary keeps {measure_table_mib(members[0])} MiB of table files"
        return None


run_case(check_reclamation)
