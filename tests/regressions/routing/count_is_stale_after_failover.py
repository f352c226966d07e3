"""An unfiltered count must be exact below 1,000,000 documents.

The collection has 1,020,000 small documents. deleteMany removes 100,000 of them, and the primary
steps down.

Expected: count returns 920,000.
Got: the new primary reports the sizes of its last checkpoint, so count returns 1,020,000 until it
has measured again.
--control omits the step-down.
"""

import time

from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT, DELETED_COUNT = 1_020_000, 100_000


def count_after_failover():
    with Cluster(1, 1, balancer_enabled="false") as cluster:
        collection = cluster.connect().test.shipments
        collection.insert_many({"_id": index} for index in range(DOCUMENT_COUNT))
        for _ in range(3):
            # Sizes are logged every 10 s.
            time.sleep(11)
            collection.delete_many({"_id": {"$lt": DELETED_COUNT}})
            if not IS_CONTROL:
                cluster.run("step-down", "shard0")
            counts = [collection.estimated_document_count() for _ in range(3)]
            if set(counts) != {DOCUMENT_COUNT - DELETED_COUNT}:
                return (
                    f"count returned {counts}, but the collection has "
                    f"{collection.count_documents({})} documents"
                )
            collection.insert_many({"_id": index} for index in range(DELETED_COUNT))
    return None


run_case(count_after_failover)
