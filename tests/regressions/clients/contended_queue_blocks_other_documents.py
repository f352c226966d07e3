"""Writes without the shard key wait behind a losing write to other documents, and fail with 262.

Usage: contended_queue_blocks_other_documents.py [indexed] [ranges | arrays] [--control]

Consumers claim the oldest parcel of their hub with one sorted findOneAndUpdate. In hub "busy",
another client keeps removing the oldest parcels. Hub "quiet" has one consumer and no other writer.
Expected (Q1, T7): the quiet hub's claims succeed at once, because no write takes their matches.
--control gives the quiet hub's filter its fields in another order, which selects another queue.
With `ranges` the filters select their hub by bounds, and so share a queue. With `arrays` they
share one because both also have a condition on an array.
"""

import itertools
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

PARCEL_COUNT = 40_000
DURATION_S = 14
# In a shared queue, a claim waits for the duration of one lease.
MAX_CLAIM_S = 9 if "ranges" in sys.argv else 1.5 if "arrays" in sys.argv else 3
BUSY_CONSUMER_COUNT = 3
REMOVER_COUNT = 8


def make_query(hub):
    if "arrays" in sys.argv:
        return {"hub": hub, "state": "ready", "tags": "express"}
    return {"hub": {"$gte": hub, "$lte": hub} if "ranges" in sys.argv else hub, "state": "ready"}


def claim_parcel(parcels, query):
    return parcels.find_one_and_update(query, {"$set": {"state": "claimed"}}, sort=[("due", 1)])


def run_busy_consumer(parcels, is_stopped):
    while not is_stopped.is_set():
        try:
            claim_parcel(parcels, make_query("busy"))
        except OperationFailure:
            pass


def remove_oldest_parcels(parcels, keys, is_stopped):
    while not is_stopped.is_set() and (key := next(keys)) < PARCEL_COUNT:
        parcels.delete_one({"_id": key})


def case():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect(retryWrites=False)
        parcels = client.tracking.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        for shard, key in [("shard0", 0), ("shard1", PARCEL_COUNT)]:
            client.admin.command("moveRange", parcels.full_name, min={"_id": key}, toShard=shard)
        if "indexed" in sys.argv:
            parcels.create_index([("hub", 1), ("state", 1), ("due", 1)])
        parcels.insert_many(
            {
                "_id": key,
                "hub": "busy" if key < PARCEL_COUNT else "quiet",
                "state": "ready",
                "due": key,
                **({"tags": ["express"]} if "arrays" in sys.argv else {}),
            }
            for key in range(4 * PARCEL_COUNT)
        )
        query = make_query("quiet")
        if IS_CONTROL:
            query = dict(reversed(query.items()))
        is_stopped, durations_s, error_codes = threading.Event(), [], []
        with ThreadPoolExecutor(BUSY_CONSUMER_COUNT + REMOVER_COUNT) as executor:
            keys = itertools.count()
            for _ in range(REMOVER_COUNT):
                executor.submit(remove_oldest_parcels, parcels, keys, is_stopped)
            time.sleep(0.2)
            for _ in range(BUSY_CONSUMER_COUNT):
                executor.submit(run_busy_consumer, parcels, is_stopped)
            end_time = time.monotonic() + DURATION_S
            try:
                while time.monotonic() < end_time and not error_codes:
                    time.sleep(0.05)
                    start_time = time.monotonic()
                    try:
                        assert claim_parcel(parcels, query)["hub"] == "quiet"
                    except OperationFailure as error:
                        print(error.details["errmsg"])
                        error_codes.append(error.code)
                    durations_s.append(time.monotonic() - start_time)
            finally:
                is_stopped.set()
        summary = (
            f"{len(durations_s)} claims in the quiet hub, the longest of {max(durations_s):.2f} s, "
            f"error codes {error_codes}"
        )
        print(summary)
        return summary if error_codes or max(durations_s) > MAX_CLAIM_S else None


run_case(case)
