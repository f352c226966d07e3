"""A createIndexes that fails on shard1 ends cursors on shard0 with 175, although listIndexes never
showed the index and they have no hint.

`--control` omits the duplicate key, so the build succeeds.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

SMALL_COUNT = 1000
DOCUMENT_COUNT = 200_000


def check_cursors():
    with (
        Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster,
        ThreadPoolExecutor() as pool,
    ):
        client = cluster.connect()
        collection = client.tracking.shipments
        client.admin.command("enableSharding", "tracking", primaryShard="shard0")
        client.admin.command("shardCollection", "tracking.shipments", key={"k": 1})
        client.admin.command(
            "moveRange", "tracking.shipments", min={"k": SMALL_COUNT}, toShard="shard1"
        )
        collection.insert_many({"k": key, "hub": key, "code": 0} for key in range(DOCUMENT_COUNT))
        if not IS_CONTROL:
            collection.insert_one({"k": DOCUMENT_COUNT - 1, "code": 0})
        indexes = [
            {"key": {"hub": 1}, "name": "hub"},
            {"key": {"k": 1, "code": 1}, "name": "code", "unique": True},
        ]
        creation = pool.submit(
            client.tracking.command, "createIndexes", "shipments", indexes=indexes, check=False
        )
        cursors = []
        while not creation.done():
            cursors.append(collection.find({"hub": {"$gte": 0, "$lt": 100}}, batch_size=10))
            next(cursors[-1])
            time.sleep(0.05)
        if creation.result().get("code") != (None if IS_CONTROL else 11000):
            raise RuntimeError(f"unexpected reply {creation.result()}")
        errors = []
        for cursor in cursors:
            try:
                list(cursor)
            except OperationFailure as error:
                errors.append(f"{error.code}: {error.details['errmsg']}")
        return (
            f"{len(errors)} of {len(cursors)} cursors failed with {errors[0]}" if errors else None
        )


run_case(check_cursors)
