"""Q4: a read through an index fails with code 175 only after one of the listed losses of its
snapshot.

Trigger: a sort with a limit, for which one shard follows the sort's index and another does not, and
the other's results exceed query_memory_bytes. Updates change the sorted field meanwhile. No node
fails. The control raises query_memory_bytes, so that the router does not spill.
"""

import random
import threading

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

SMALL_COUNT = 60_000
LARGE_COUNT = 300
LIMIT = 300
QUERY_COUNT = 20


def update_ranks(collection, stop):
    while not stop.is_set():
        collection.update_one(
            {"_id": random.randrange(SMALL_COUNT)}, {"$set": {"rank": random.random()}}
        )


def check_queries():
    with Cluster(
        shard_count=2, router_count=1, query_memory_bytes="100MiB" if IS_CONTROL else "2MiB"
    ) as cluster:
        client = cluster.connect(retryReads=False)
        client.admin.command("balancerStop")
        client.admin.command({"shardCollection": "test.items", "key": {"_id": 1}})
        client.admin.command({"split": "test.items", "middle": {"_id": SMALL_COUNT}})
        for shard, key in [("shard0", 0), ("shard1", SMALL_COUNT)]:
            client.admin.command({"moveChunk": "test.items", "find": {"_id": key}, "to": shard})
        items = client.test.items
        # Every document of shard0 matches, and one in 200 of shard1.
        items.insert_many(
            {"_id": key, "is_open": True, "rank": random.random()} for key in range(SMALL_COUNT)
        )
        items.insert_many(
            {
                "_id": SMALL_COUNT + key,
                "is_open": key < LARGE_COUNT,
                "rank": random.random(),
                "text": "x" * 20_000 * (key < LARGE_COUNT),
            }
            for key in range(200 * LARGE_COUNT)
        )
        items.create_index("rank")
        items.create_index("is_open")
        stop = threading.Event()
        writer = threading.Thread(target=update_ranks, args=(items, stop))
        writer.start()
        errors = []
        try:
            for _ in range(QUERY_COUNT):
                try:
                    assert (
                        len(
                            list(
                                items.find(
                                    {"is_open": True},
                                    sort=[("rank", 1)],
                                    limit=LIMIT,
                                    batch_size=LIMIT,
                                )
                            )
                        )
                        == LIMIT
                    )
                except OperationFailure as error:
                    errors.append(f"code {error.code}: {error.details['errmsg']}")
        finally:
            stop.set()
            writer.join()
    return (
        f"{len(errors)} of {QUERY_COUNT} queries failed; the first with {errors[0]}"
        if errors
        else None
    )


run_case(check_queries)
