"""A query through a secondary index misses documents after many writes between two batches.

Usage: index_scan_exceeds_change_limits.py log|entries|keys [--control]

After the first batch, documents move behind the scan's position.
log: one moves, and 100 MB of inserts into another collection then trim a log of 4 MiB.
entries: one moves, and 150,000 others change their indexed field ahead of the position.
keys: 40,000 move, whose keys of 36 characters exceed 1 MiB.

Expected (W5): each document once, or an error. Got: documents are missing, without an error.
--control makes a hundredth of those writes.
"""

import os
import sys
import time

from harness import IS_CONTROL, Cluster, run_case

MODE = sys.argv[1]
DOCUMENT_COUNT = {"log": 1000, "entries": 151_000, "keys": 41_000}[MODE]
DIVISOR = 100 if IS_CONTROL else 1


def case():
    settings = {"log_window_bytes": "4MiB"} if MODE == "log" else {}
    with Cluster(shard_count=1, router_count=1, **settings) as cluster:
        database = cluster.connect().test
        parcels = database.parcels
        parcels.create_index("rank")
        keys = [f"{index:036}" for index in range(DOCUMENT_COUNT)]
        parcels.insert_many({"_id": key, "rank": rank} for rank, key in enumerate(keys, 1))
        cursor = parcels.find({"rank": {"$gte": 0}}, batch_size=500)
        returned_keys = [next(cursor)["_id"]]

        parcels.update_one({"_id": keys[-1]}, {"$set": {"rank": 0}})
        if MODE == "log":
            for _ in range(100 // DIVISOR):
                database.other.insert_one({"label": os.urandom(1_000_000)})
            time.sleep(3)
        else:
            update = {"$set": {"rank": 0}} if MODE == "keys" else {"$inc": {"rank": 1}}
            updated_keys = keys[999 : 999 + (DOCUMENT_COUNT - 1000) // DIVISOR]
            for offset in range(0, len(updated_keys), 10_000):
                parcels.update_many({"_id": {"$in": updated_keys[offset:][:10_000]}}, update)
        returned_keys += [document["_id"] for document in cursor]
        if sorted(returned_keys) != keys:
            return f"got {len(returned_keys)} of {DOCUMENT_COUNT} documents"


run_case(case)
