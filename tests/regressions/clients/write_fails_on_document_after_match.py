"""A write of one document fails if its filter fails on a document that follows the first match.

Expected (Q1): the search ends at the first match, as findOne's does and as on MongoDB 7.0.
--control makes the later document valid. --reference PORT runs against a MongoDB on that port.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure

QUERY = {"$expr": {"$gt": [{"$toInt": "$weight"}, 0]}}
UPDATE = {"$set": {"is_held": True}}
ID_ORDER = [("_id", 1)]


def check_writes(parcels):
    writes = {
        "updateOne": lambda: parcels.update_one(QUERY, UPDATE).modified_count,
        "deleteOne": lambda: parcels.delete_one(QUERY).deleted_count,
        "findOneAndUpdate": lambda: parcels.find_one_and_update(QUERY, UPDATE, sort=ID_ORDER),
    }
    if "count" in sys.argv:
        count = {"count": parcels.name, "query": QUERY, "limit": 1}
        writes = {"count": lambda: parcels.database.command(count)["n"]}
    failures = []
    for name, run_write in writes.items():
        parcels.drop()
        parcels.insert_many(
            [{"_id": 0, "weight": "1"}, {"_id": 1, "weight": "2" if IS_CONTROL else "unknown"}]
        )
        assert parcels.find_one(QUERY, sort=ID_ORDER)["_id"] == 0
        try:
            assert run_write()
        except OperationFailure as error:
            failures.append(f"{name} failed with code {error.code}")
    return ", ".join(failures) or None


def case():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        return check_writes(MongoClient("127.0.0.1", port, directConnection=True).tracking.parcels)
    with Cluster(shard_count=1, router_count=1, cache_bytes="64MiB") as cluster:
        return check_writes(cluster.connect().tracking.parcels)


run_case(case)
