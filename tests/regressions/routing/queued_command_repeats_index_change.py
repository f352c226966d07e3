"""Without any fault, a createIndexes that has taken effect runs again after a dropIndexes.

Its TTL index then deletes documents. The trigger is two unrelated createIndexes commands, one
before it and one queued behind it. --control omits them.
"""

import datetime
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case, wait_until

DOCUMENT_COUNT = 100_000
ATTEMPT_COUNT = 6
OLD_DOCUMENT_COUNT = 100


def check_index_removal():
    with (
        Cluster(shard_count=1, router_count=1, ttl_interval_ms=200) as cluster,
        ThreadPoolExecutor() as pool,
    ):
        collection = cluster.connect().tracking.shipments
        collection.insert_many(
            {"_id": key, "tags": [key, -key, key * 7]} for key in range(DOCUMENT_COUNT)
        )
        for attempt in range(ATTEMPT_COUNT):
            earlier_creation = pool.submit(lambda: IS_CONTROL or collection.create_index("hub"))
            time.sleep(0.03)
            start_time = time.monotonic()
            creation = pool.submit(
                collection.create_index, "time", name="expiry", expireAfterSeconds=60
            )
            time.sleep(0.03)
            unrelated = [
                {"key": {"tags": 1, f"field{number}": 1}, "name": f"tags{number}"}
                for number in range(6)
            ]
            other_creation = pool.submit(
                lambda: (
                    IS_CONTROL
                    or collection.database.command(
                        "createIndexes", collection.name, indexes=unrelated
                    )
                )
            )
            wait_until(
                lambda: "expiry" in collection.index_information(),
                "listIndexes to show the TTL index",
            )
            # The router resends each waiting command every second, to the end of the queue.
            # This phase puts dropIndexes first.
            time.sleep((start_time - 0.1 - time.monotonic()) % 1)
            collection.drop_index("expiry")
            old_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
            collection.insert_many(
                {"_id": f"old{attempt}-{key}", "time": old_time}
                for key in range(OLD_DOCUMENT_COUNT)
            )
            for future in (earlier_creation, creation, other_creation):
                future.result()
            time.sleep(1)
            has_index = "expiry" in collection.index_information()
            count = collection.delete_many({"time": {"$exists": True}}).deleted_count
            print(f"attempt {attempt}: has_index={has_index} remaining={count}", flush=True)
            if has_index or count != OLD_DOCUMENT_COUNT:
                return (
                    f"after dropIndexes was acknowledged, has_index={has_index}, and {count} of "
                    f"{OLD_DOCUMENT_COUNT} documents inserted later remain"
                )
            collection.drop_indexes()
        return None


run_case(check_index_removal)
