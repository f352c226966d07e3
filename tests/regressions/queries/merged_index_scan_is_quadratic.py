"""Q5, Q1: the plan changes only the order of results, so a small query ends within its maxTimeMS.

Trigger: an $in on the first field of a compound index, and a sort by its next field, which is in
an array. The shard merges one range for each value, and derives all keys of a document again for
each of its entries. The control runs one equality for each value, which reads the same entries.
"""

import random
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import ExecutionTimeout

DOCUMENT_COUNT = 30
EVENT_COUNT = 5000
STATUSES = ["new", "open"]
# The control and the unindexed query each take less than a second.
MAX_TIME_MS = 45_000


def find_ids(collection, condition, **options):
    start_time = time.monotonic()
    cursor = collection.find(
        {"status": condition},
        {"_id": 1},
        sort=[("events.time", 1)],
        max_time_ms=MAX_TIME_MS,
        **options,
    )
    ids = [document["_id"] for document in cursor]
    print(
        f"status={condition} {options}: {len(ids)} documents in "
        f"{time.monotonic() - start_time:.2f} s"
    )
    return ids


def check_sorted_query():
    generator = random.Random(1)
    with Cluster(shard_count=1, router_count=1) as cluster:
        shipments = cluster.connect().test.shipments
        shipments.insert_many(
            {
                "_id": index,
                "status": STATUSES[index % 2],
                "events": [{"time": generator.randrange(10**9)} for _ in range(EVENT_COUNT)],
            }
            for index in range(DOCUMENT_COUNT)
        )
        shipments.create_index([("status", 1), ("events.time", 1)])
        expected = find_ids(shipments, {"$in": STATUSES}, hint=[("$natural", 1)])
        try:
            if IS_CONTROL:
                actual = [id for status in STATUSES for id in find_ids(shipments, status)]
                actual.sort(key=expected.index)
            else:
                actual = find_ids(shipments, {"$in": STATUSES})
        except ExecutionTimeout:
            return (
                f"a sorted find of {DOCUMENT_COUNT} documents did not end within {MAX_TIME_MS} ms"
            )
        return None if actual == expected else f"expected {expected}, got {actual}"


run_case(check_sorted_query)
