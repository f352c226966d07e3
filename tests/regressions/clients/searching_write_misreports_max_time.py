"""A write that is still searching a healthy shard at maxTimeMS fails with the retryable code 262.

Expected (E4, E5, Q1): code 50, once. The driver instead repeats the search, so the call takes twice
maxTimeMS. --control runs the same filter as a find, which fails with 50. --reference PORT runs
against a MongoDB replica set member on that port instead. `sharded` searches two shards.
"""

import sys
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient, monitoring
from pymongo.errors import OperationFailure

MAX_TIME_MS = 500
# It matches nothing, and takes well under 1 ms on each document.
STEP_SUM = {
    "$reduce": {
        "input": {"$range": [0, "$step_count"]},
        "initialValue": 0,
        "in": {"$add": ["$$value", 1]},
    }
}
SLOW_FILTER = {"$expr": {"$eq": [STEP_SUM, -1]}}


class FailureRecorder(monitoring.CommandListener):
    def __init__(self):
        self.codes = []

    def started(self, event):
        pass

    def succeeded(self, event):
        pass

    def failed(self, event):
        self.codes.append(event.failure.get("code"))


def check_expiry(parcels, recorder):
    parcels.drop()
    if "sharded" in sys.argv:
        admin = parcels.database.client.admin
        admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
    parcels.insert_many([{"_id": index, "step_count": 1000} for index in range(50_000)])
    start_time = time.monotonic()
    try:
        if IS_CONTROL:
            parcels.find_one(SLOW_FILTER, max_time_ms=MAX_TIME_MS)
        else:
            parcels.find_one_and_update(SLOW_FILTER, {"$set": {"held": 1}}, maxTimeMS=MAX_TIME_MS)
    except OperationFailure as error:
        if recorder.codes == [50]:
            return None
        elapsed_ms = round((time.monotonic() - start_time) * 1000)
        return f"codes={recorder.codes} after {elapsed_ms} ms: {error.details['errmsg']}"
    raise AssertionError(f"the search took less than maxTimeMS={MAX_TIME_MS}")


def case():
    recorder = FailureRecorder()
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        client = MongoClient("127.0.0.1", port, directConnection=True, event_listeners=[recorder])
        return check_expiry(client.tracking.parcels, recorder)
    shard_count = 2 if "sharded" in sys.argv else 1
    with Cluster(shard_count=shard_count, router_count=1, cache_bytes="64MiB") as cluster:
        return check_expiry(cluster.connect(event_listeners=[recorder]).tracking.parcels, recorder)


run_case(case)
