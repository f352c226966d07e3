"""A createIndexes that fails must delete no document.

A sharded collection has 1,000 old documents on shard0, and 300,000 documents with one duplicate on
shard1. One createIndexes asks for a TTL index and a unique index. No fault is injected;
ttl_interval_ms=200 only replaces the wait for the next pass.

Expected: the command fails with 11000, no index exists, and every document remains.
Got: the command fails with 11000 and no index exists, but shard0 has deleted its 1,000 documents.
It finished its part of the build first and ran the TTL index while shard1 was still building.
--control puts the duplicate on shard0 too, so that no shard finishes the build.
"""

import datetime

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

OLD_COUNT, OTHER_COUNT = 1000, 300_000


def run_failing_build():
    with Cluster(2, 1, balancer_enabled="false", ttl_interval_ms=200) as cluster:
        client = cluster.connect()
        collection = client.test.shipments
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.admin.command("shardCollection", "test.shipments", key={"k": 1})
        client.admin.command("moveRange", "test.shipments", min={"k": OLD_COUNT}, toShard="shard1")
        old_time = datetime.datetime(2020, 1, 1)
        collection.insert_many({"k": k, "created": old_time} for k in range(OLD_COUNT))
        collection.insert_many({"k": OLD_COUNT + k} for k in range(OTHER_COUNT))
        collection.insert_one({"k": OLD_COUNT + OTHER_COUNT - 1})
        if IS_CONTROL:
            collection.insert_one({"k": 0})
        count_before = collection.count_documents({})
        indexes = [
            {"key": {"created": 1}, "name": "expiry", "expireAfterSeconds": 3600},
            {"key": {"k": 1, "carrier": 1}, "name": "unique_carrier", "unique": True},
        ]
        for _ in range(3):
            try:
                client.test.command("createIndexes", "shipments", indexes=indexes)
                raise RuntimeError("createIndexes succeeded despite the duplicate")
            except OperationFailure as error:
                if error.code != 11000:
                    raise
            index_names = list(collection.index_information())
            if "expiry" in index_names:
                raise RuntimeError("the TTL index exists after the failed command")
            deleted_count = count_before - collection.count_documents({})
            if deleted_count:
                return (
                    f"createIndexes failed with 11000 and left indexes {index_names}, but "
                    f"{deleted_count} documents were deleted"
                )
    return None


run_case(run_failing_build)
