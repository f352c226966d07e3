"""A query through a secondary index misses and repeats documents that match it throughout.

Every document has 0 <= rank < 10,000 at all times. After the first batch, one unread document gets
a lower rank and one read document a higher one. Expected: each document once. Got: one missing, one
twice. The control changes another field.
"""

from collections import Counter

from harness import IS_CONTROL, Cluster, run_case


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.create_index("rank")
        parcels.insert_many({"_id": key, "rank": key + 1} for key in range(5000))
        cursor = parcels.find({"rank": {"$gte": 0, "$lt": 10_000}}, batch_size=10)
        keys = [next(cursor)["_id"] for _ in range(10)]
        field = "note" if IS_CONTROL else "rank"
        parcels.update_one({"_id": 4999}, {"$set": {field: 0}})
        parcels.update_one({"_id": keys[0]}, {"$set": {field: 9999}})
        keys += [document["_id"] for document in cursor]
        missing = sorted(set(range(5000)) - set(keys))
        repeated = [key for key, count in Counter(keys).items() if count > 1]
        return f"missing={missing} repeated={repeated}" if missing or repeated else None


run_case(case)
