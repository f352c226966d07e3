"""shardCollection on a collection with documents must cause no client error.

A client increments one document while shardCollection gives 600,000 small documents the shard key
{k: 1}. No fault is injected.

Expected: every write succeeds.
Got: all writes to the collection wait for the whole copy, and fail with 262 when it takes longer
than request_timeout_ms.
--control uses the shard key {_id: 1}, which needs no copy.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def shard_under_writes():
    with Cluster(1, 1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        collection = client.test.shipments
        collection.insert_many({"_id": index, "k": index} for index in range(600_000))
        key = {"_id": 1} if IS_CONTROL else {"k": 1}
        thread = threading.Thread(
            target=client.admin.command, args=({"shardCollection": "test.shipments", "key": key},)
        )
        start_time, codes = time.monotonic(), []
        thread.start()
        while thread.is_alive():
            try:
                collection.update_one({"_id": 1, "k": 1}, {"$inc": {"n": 1}})
            except OperationFailure as error:
                codes.append(error.code)
        if codes:
            return (
                f"shardCollection took {time.monotonic() - start_time:.0f} s, and writes failed "
                f"with {codes} after the driver's retry"
            )
    return None


run_case(shard_under_writes)
