"""A pipeline with a small result fails with 10334 if a document above 16 MiB reaches a $sort.

Expected (L8, Q1): intermediate results may have 400 MiB, and a sort 100 MiB. --control omits the
$sort. --reference PORT runs against a MongoDB on that port instead.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure


def check_pipeline(parcels):
    parcels.drop()
    parcels.insert_one({"_id": 1, "hub": 1, "scans": ["x" * 1000] * 9000})
    pipeline = [
        {"$set": {"valid_scans": {"$filter": {"input": "$scans", "cond": "$$this"}}}},
        *([] if IS_CONTROL else [{"$sort": {"hub": 1}}]),
        {"$project": {"all": {"$size": "$scans"}, "valid": {"$size": "$valid_scans"}}},
    ]
    try:
        assert list(parcels.aggregate(pipeline)) == [{"_id": 1, "all": 9000, "valid": 9000}]
    except OperationFailure as error:
        return f"code {error.code}: {error.details['errmsg']}"
    return None


def case():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        client = MongoClient("127.0.0.1", port, directConnection=True)
        return check_pipeline(client.tracking.parcels)
    with Cluster(shard_count=1, router_count=1, cache_bytes="64MiB") as cluster:
        return check_pipeline(cluster.connect().tracking.parcels)


run_case(case)
