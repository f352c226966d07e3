"""A statement of an ordered bulk write fails on a version that an earlier statement has replaced.

Statement 0 corrects or deletes the only document on which the filter of statement 1 fails, or
upserts a match before it.
Expected (Q1, W2): statement 1 sees the result of statement 0, and succeeds.
Got: code 241. A filter that fails on the latest version must still return that code.
--control sends each statement as its own command. --reference PORT runs against a MongoDB.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case
from pymongo import DeleteMany, DeleteOne, MongoClient, UpdateMany, UpdateOne
from pymongo.errors import BulkWriteError

QUERY = {"$expr": {"$gt": [{"$toInt": "$weight"}, 0]}}
UPDATE = {"$set": {"is_held": True}}
CORRECTION = UpdateOne({"_id": 1}, {"$set": {"weight": "1"}})
BULK_WRITES = {
    "updateOne": [CORRECTION, UpdateOne(QUERY, UPDATE)],
    "updateMany": [CORRECTION, UpdateMany(QUERY, UPDATE)],
    "upsert": [UpdateOne({"_id": 0}, {"$set": {"weight": "1"}}, upsert=True), DeleteOne(QUERY)],
    "deleteOne": [DeleteOne({"_id": 1}), DeleteOne(QUERY)],
    "deleteMany": [DeleteOne({"_id": 1}), DeleteMany(QUERY)],
}


def check_bulk_writes(parcels):
    failures = []
    for name, statements in BULK_WRITES.items():
        parcels.drop()
        parcels.insert_many([{"_id": 1, "weight": "unknown"}, {"_id": 2, "weight": "2"}])
        try:
            for batch in [[statement] for statement in statements] if IS_CONTROL else [statements]:
                parcels.bulk_write(batch, ordered=True)
        except BulkWriteError as error:
            entry = error.details["writeErrors"][0]
            failures.append(f"{name} at index {entry['index']}: {entry['code']} {entry['errmsg']}")
    return "; ".join(failures) or check_lasting_failure(parcels)


def check_lasting_failure(parcels):
    parcels.drop()
    parcels.insert_many([{"_id": 1, "weight": "unknown"}, {"_id": 2, "weight": "2"}])
    try:
        parcels.bulk_write([UpdateOne({"_id": 1}, UPDATE), DeleteOne(QUERY)], ordered=True)
    except BulkWriteError as error:
        errors = [(entry["index"], entry["code"]) for entry in error.details["writeErrors"]]
        return None if errors == [(1, 241)] else f"the errors are {errors}, expected [(1, 241)]"
    return "a filter that fails on the latest version returned no error"


def case():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        client = MongoClient("127.0.0.1", port, directConnection=True)
        return check_bulk_writes(client.tracking.parcels)
    with Cluster(shard_count=1, router_count=1, cache_bytes="64MiB") as cluster:
        return check_bulk_writes(cluster.connect().tracking.parcels)


run_case(case)
