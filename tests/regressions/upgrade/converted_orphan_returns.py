"""A deleted document returns because the upgrade from b21c06d moved its orphaned copy
out of the range that awaited deletion.

The cluster is stopped for the upgrade during a move of the range from 0.1, so the move is aborted.
The document's _id is 0.1000000000000000055511151231257827. After the upgrade it is deleted, and the
range below 0.1 moves to the former recipient.

Expected (B4, M1, M3): the document stays deleted. Got: it is found again.
--control uses the _id 0.1 itself.
"""

import threading
import time

from bson import Decimal128
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from saved_state import SavedCluster

KEY = 0.1 if IS_CONTROL else Decimal128("0.1000000000000000055511151231257827")
FILLER_COUNT = 1000


def move_range(client, key):
    try:
        return client.admin.command("moveChunk", "test.prices", find={"_id": key}, to="shard1")
    except PyMongoError as error:
        print(f"moveChunk of key={key}: {str(error)[:120]}")
        return None


def create_state(cluster):
    client = cluster.connect(serverSelectionTimeoutMS=1000)
    client.admin.command("enableSharding", "test", primaryShard="shard0")
    client.admin.command("shardCollection", "test.prices", key={"_id": 1})
    client.admin.command("split", "test.prices", middle={"_id": 0.1})
    client.test.prices.insert_one({"_id": KEY})
    client.test.prices.insert_many(
        {"_id": key + 1, "padding": bytes(30_000)} for key in range(FILLER_COUNT)
    )
    threading.Thread(target=move_range, args=(client, 1), daemon=True).start()
    time.sleep(2)


def case():
    settings = {"balancer_enabled": "false", "migration_bytes_per_second": "1MiB"}
    with SavedCluster(
        "interrupted_move" + ".control" * IS_CONTROL, "b21c06d", create_state, 2, **settings
    ) as cluster:
        cluster.start_nodes()

        client = cluster.connect()
        prices = client.test.prices
        assert prices.delete_one({"_id": KEY}).deleted_count == 1
        assert prices.find_one({"_id": KEY}) is None
        wait_until(lambda: move_range(client, 0), "the move of the range below 0.1")
        if document := prices.find_one({"_id": KEY}):
            return f"the deleted document {document} returned after a move"
    return None


run_case(case)
