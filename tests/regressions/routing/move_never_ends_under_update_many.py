"""A move must complete, or fail with an error, while clients update its range.

Three clients repeat updateMany on thirds of a range of 120,000 small documents with six indexes. No
fault is injected.

Expected: moveRange completes or is refused.
Got: the recipient requests the fence with more changes outstanding than it can apply in
fence_decision_delay (1 s). The donor aborts, and the config service starts the same migration
again, for as long as the updates continue.
--control stops the updates before the move.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT, WRITER_COUNT, FIELDS = 120_000, 3, "abcdef"


def move_under_updates():
    with Cluster(2, 1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        collection = client.test.shipments
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.admin.command("shardCollection", "test.shipments", key={"_id": 1})
        collection.insert_many(
            {"_id": index, **dict.fromkeys(FIELDS, index)} for index in range(DOCUMENT_COUNT)
        )
        client.test.command(
            "createIndexes",
            "shipments",
            indexes=[{"key": {field: 1}, "name": field} for field in FIELDS],
        )
        is_stopped = threading.Event()

        def repeat_update(first_id):
            while not is_stopped.is_set():
                collection.update_many(
                    {"_id": {"$gte": first_id, "$lt": first_id + DOCUMENT_COUNT // WRITER_COUNT}},
                    {"$inc": {"a": 1, "b": 1}},
                )

        threads = [
            threading.Thread(target=repeat_update, args=(first_id,))
            for first_id in range(0, DOCUMENT_COUNT, DOCUMENT_COUNT // WRITER_COUNT)
        ]
        for thread in threads:
            thread.start()
        time.sleep(1)
        if IS_CONTROL:
            is_stopped.set()
            for thread in threads:
                thread.join()
        start_time = time.monotonic()
        try:
            client.admin.command(
                "moveRange", "test.shipments", min={"_id": 0}, toShard="shard1", maxTimeMS=70_000
            )
            print(f"the move took {time.monotonic() - start_time:.1f} s")
            return None
        except OperationFailure as error:
            abort_count = 0
            for node in cluster.wait_for_members("config"):
                with open(node["log_file"]) as log:
                    abort_count += sum("fence had no decision" in line for line in log)
            if error.code not in (50, 262) or abort_count < 2:
                return None
            return (
                f"moveRange did not end in 70 s; {abort_count} migrations were aborted because "
                "the fence had no decision in time"
            )
        finally:
            is_stopped.set()
            for thread in threads:
                thread.join()


run_case(move_under_updates)
