"""A write of one document without the shard key fails with 262 if its filter uses $rand.

Usage: random_filter_fails_write.py [--control]

Expected (Q1, Q2): updateOne modifies one of the about 20 parcels that the filter samples, at once.
--control leaves the collection unsharded.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

PARCEL_COUNT = 20_000
SAMPLE_RATE = 0.001


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect(retryWrites=False)
        parcels = client.tracking.parcels
        if not IS_CONTROL:
            client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
        parcels.insert_many([{"_id": key} for key in range(PARCEL_COUNT)], ordered=False)
        query = {"$expr": {"$lt": [{"$rand": {}}, SAMPLE_RATE]}}
        for _ in range(5):
            start_time = time.monotonic()
            try:
                assert parcels.update_one(query, {"$inc": {"audit_count": 1}}).modified_count == 1
            except OperationFailure as error:
                duration_s = time.monotonic() - start_time
                return f"code {error.code} after {duration_s:.0f} s: {error.details['errmsg']}"
        return None


run_case(case)
