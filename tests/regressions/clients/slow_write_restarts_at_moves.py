"""A slow write of one document fails with code 262 while another range of the collection moves.

Each move raises the shard's version, the write is refused as stale after its evaluation, and the
router sends it again. Expected: each write completes, and is applied once.
Arguments select writes by name, and --many uses updateMany. --control moves no range.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import PyMongoError

INDEX_KEY_COUNT = 60_000
# The filter of each write, and the indexed array that it replaces.
WRITES = {
    "document_key": ({"depot": 0, "_id": 0}, "tags"),
    "shard_key": ({"depot": 0}, "tags"),
    "no_shard_key": ({"label": "a"}, "tags"),
    "unique_keys": ({"depot": 0, "_id": 0}, "codes"),
}


def check_writes():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect(retryWrites=False)
        parcels = client.tracking.parcels
        update = parcels.update_many if "--many" in sys.argv else parcels.update_one
        client.admin.command("shardCollection", parcels.full_name, key={"depot": 1})
        client.admin.command("split", parcels.full_name, middle={"depot": 10})
        parcels.create_index([("depot", 1), ("codes", 1)], unique=True)
        parcels.create_index("tags")
        parcels.insert_one({"_id": 0, "depot": 0, "label": "a", "version": 0})
        stop_event, move_times = threading.Event(), []

        def move_empty_range():
            for shard in itertools.cycle(["shard0", "shard1"]):
                if stop_event.wait(0.01) or IS_CONTROL:
                    return
                client.admin.command(
                    "moveRange", parcels.full_name, min={"depot": 10}, toShard=shard
                )
                move_times.append(time.monotonic())

        failures = []
        with ThreadPoolExecutor(1) as executor:
            moves = executor.submit(move_empty_range)
            try:
                wait_until(lambda: IS_CONTROL or len(move_times) > 2, "the first moves")
                for name in [name for name in WRITES if name in sys.argv] or WRITES:
                    version = parcels.find_one({}, ["version"])["version"]
                    query, field = WRITES[name]
                    values = [f"{name}-{index}" for index in range(INDEX_KEY_COUNT)]
                    start_time, move_count = time.monotonic(), len(move_times)
                    try:
                        update(query, {"$set": {field: values}, "$inc": {"version": 1}})
                        if (count := parcels.find_one({}, ["version"])["version"] - version) != 1:
                            failures.append(f"{name} was applied {count} times")
                    except PyMongoError as error:
                        failures.append(f"{name} failed with {str(error)[:120]}")
                    print(
                        f"{name}: {time.monotonic() - start_time:.2f} s, "
                        f"{len(move_times) - move_count} moves"
                    )
            finally:
                stop_event.set()
            moves.result()
        return "; ".join(failures) or None


run_case(check_writes)
