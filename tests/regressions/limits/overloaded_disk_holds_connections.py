"""Cache misses beyond the disk's capacity must be refused, and a refused write must have no effect.

The members read 400 values a second, and 150 connections ask for documents that are not cached.
Without refusals they would all wait, as a driver's whole pool would. --control omits the slow disk,
and expects no refusal.
"""

import collections
import itertools
import os
import threading
import time

from disk_faults import DiskFaults
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from overload import SHED_MESSAGE, Connection

DOCUMENT_COUNT = 20_000
CONNECTION_COUNT = 150
MIN_REFUSAL_COUNT = 20


def check_refusals():
    settings = {"cache_bytes": "4MiB", "read_thread_count": 2, "election_timeout_ms": 5000}
    cluster = Cluster(1, 1, **settings)
    faults = DiskFaults(cluster.root)
    with cluster:
        parcels = cluster.connect().app.parcels
        parcels.insert_many(
            {"_id": key, "count": 0, "label": os.urandom(2000)} for key in range(DOCUMENT_COUNT)
        )
        if not IS_CONTROL:
            faults.start_fault(cluster.wait_for_members("shard0")[0], "slow_read")
        refusal_counts, replies = collections.Counter(), []
        keys = itertools.count()
        deadline = time.monotonic() + (3 if IS_CONTROL else 30)

        def has_refusals():
            return min(refusal_counts["find"], refusal_counts["update"]) >= MIN_REFUSAL_COUNT

        def run_client(kind):
            connection = Connection(BASE_PORT)
            while not has_refusals() and time.monotonic() < deadline:
                key = next(keys) * 7919 % DOCUMENT_COUNT
                statement = {"q": {"_id": key}, "u": {"$inc": {"count": 1}}}
                options = {"filter": {"_id": key}} if kind == "find" else {"updates": [statement]}
                reply = connection.run_command({kind: "parcels", **options})
                replies.append((kind, key, reply))
                if SHED_MESSAGE in reply.get("errmsg", ""):
                    refusal_counts[kind] += 1

        kinds = ["find", "update"] * (CONNECTION_COUNT // 2)
        threads = [threading.Thread(target=run_client, args=[kind]) for kind in kinds]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        faults.end_fault()
        print(f"{len(replies)} replies, {refusal_counts=}")
        if has_refusals() == IS_CONTROL:
            return f"{refusal_counts=}"

        acknowledged, unknown = collections.Counter(), collections.Counter()
        for kind, key, reply in replies:
            if kind == "update" and reply.get("code") != 462:
                (acknowledged if reply.get("n") == 1 else unknown)[key] += 1
        for document in parcels.find({}, {"count": 1}):
            key = document["_id"]
            if not 0 <= document["count"] - acknowledged[key] <= unknown[key]:
                return f"{document} has {acknowledged[key]} acknowledged increments"
        return None


run_case(check_refusals)
