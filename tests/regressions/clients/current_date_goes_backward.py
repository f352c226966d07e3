"""$currentDate stores the time at which a request began, so a document's date goes backward.

A slow findOneAndUpdate reaches the last document while another client stamps it by `_id`. Expected
(Q1): the later write stores the later date, as on MongoDB 7.0. --control gives the slow write the
`_id`, so that it does not search. --reference PORT runs against a MongoDB on that port instead.
"""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient

DOCUMENT_COUNT = 10_000
LAST_ID = DOCUMENT_COUNT - 1
MAX_REGRESSION_MS = 200
STEP_SUM = {
    "$reduce": {
        "input": {"$range": [0, "$step_count"]},
        "initialValue": 0,
        "in": {"$add": ["$$value", 1]},
    }
}
# It matches only the last document.
SLOW_FILTER = {"$expr": {"$eq": [STEP_SUM, 1]}}
STAMP = {"$currentDate": {"modified_at": True}}


def check_dates(parcels):
    parcels.drop()
    parcels.insert_many(
        {"_id": index, "step_count": 1 if index == LAST_ID else 1000}
        for index in range(DOCUMENT_COUNT)
    )
    parcels.update_one({"_id": LAST_ID}, STAMP)
    is_finished = threading.Event()

    def stamp_by_id():
        while not is_finished.wait(0.1):
            parcels.update_one({"_id": LAST_ID, "is_held": None}, STAMP)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(stamp_by_id)
        try:
            query = {**SLOW_FILTER, "_id": LAST_ID} if IS_CONTROL else SLOW_FILTER
            old = parcels.find_one_and_update(query, {**STAMP, "$set": {"is_held": True}})
        finally:
            is_finished.set()
    new = parcels.find_one({"_id": LAST_ID})
    regression_ms = (old["modified_at"] - new["modified_at"]).total_seconds() * 1000
    if regression_ms <= MAX_REGRESSION_MS:
        return None
    return f"one update changed modified_at from {old['modified_at']} to {new['modified_at']}"


def case():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        return check_dates(MongoClient("127.0.0.1", port, directConnection=True).tracking.parcels)
    with Cluster(shard_count=1, router_count=1, cache_bytes="64MiB") as cluster:
        return check_dates(cluster.connect().tracking.parcels)


run_case(case)
