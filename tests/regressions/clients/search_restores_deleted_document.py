"""An updateOne restores a document that was deleted while its range was on another shard.

The range moves away and back while a batch of the search waits behind other queries for the shard's
only scan thread. Expected (B1): the document stays deleted. --control omits the moves.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case

QUERY_COUNT = 40


def make_sum(term):
    return {
        "$reduce": {
            "input": {"$range": [0, "$step_count"]},
            "initialValue": 0,
            "in": {"$add": ["$$value", term]},
        }
    }


# It takes tens of milliseconds on a document with step_count=500.
SLOW_FILTER = {"$expr": {"$eq": [make_sum(make_sum(1)), 1]}}


def case():
    settings = {"balancer_enabled": "false", "read_thread_count": 1}
    with Cluster(shard_count=2, router_count=1, **settings) as cluster:
        client = cluster.connect()
        parcels, manifests = client.tracking.parcels, client.tracking.manifests

        def move_range(collection, shard):
            client.admin.command("moveChunk", collection.full_name, find={"_id": 0}, to=shard)

        for collection in (parcels, manifests):
            client.admin.command("shardCollection", collection.full_name, key={"_id": 1})
            move_range(collection, "shard0")
            collection.insert_many([{"_id": 0, "step_count": 1}, {"_id": 1, "step_count": 500}])
        with ThreadPoolExecutor(QUERY_COUNT + 1) as executor:
            for _ in range(QUERY_COUNT):
                executor.submit(manifests.count_documents, SLOW_FILTER)
            time.sleep(0.2)
            update = executor.submit(parcels.update_one, SLOW_FILTER, {"$set": {"state": "held"}})
            time.sleep(0.1)
            if not IS_CONTROL:
                move_range(parcels, "shard1")
            assert parcels.delete_one({"_id": 0}).deleted_count == 1
            if not IS_CONTROL:
                move_range(parcels, "shard0")
            print(f"the update outlasted the moves: {not update.done()}")
            update.result()
        document = parcels.find_one({"_id": 0})
        return f"the deleted document exists: {document}" if document else None


run_case(case)
