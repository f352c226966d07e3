"""A large findAndModify alternates between two queues until its deadline (T7, T10, L11).

64 clients run a slow findAndModify on their own small documents, which keeps the result budget in
use. 8 clients run updateOne on their own documents of 2 MB, which keeps the size lock in use. A
findAndModify on another such document returns its share of the budget to queue for the lock, finds
the budget taken, and starts again, while later updates overtake it.

Expected: it passes the lock's queue at most twice, and succeeds.
With `many`, 24 clients run such a findAndModify, more than the budget has shares.
--control omits the findAndModify load on small documents.
"""

import os
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError

SMALL_CLIENT_COUNT = 0 if IS_CONTROL else 64
UPDATE_CLIENT_COUNT = 8
MEASURED_CLIENT_COUNT = 24 if "many" in sys.argv else 1
MAX_OVERTAKING_COUNT = 4 * UPDATE_CLIENT_COUNT
UPDATE = {"$inc": {"count": 1}}
SUM = {"input": {"$range": [0, 100_000]}, "initialValue": 0, "in": {"$add": ["$$value", "$$this"]}}
SLOW_UPDATE = [{"$set": {"sum": {"$reduce": SUM}, "count": {"$add": ["$count", 1]}}}]


def case():
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[len(cpus) // 2 :][:3])
    with Deployment(1, 1, log_window_bytes="64MiB") as deployment:
        database = deployment.connect(retryWrites=False).app
        database.parcels.insert_many({"_id": key, "count": 0} for key in range(64))
        for key in range(-MEASURED_CLIENT_COUNT, UPDATE_CLIENT_COUNT):
            database.scans.insert_one({"_id": key, "count": 0, "scan": "x" * 2_000_000})
        updated_keys, samples, errors, finished = [], [], [], threading.Event()

        def modify_parcel(key):
            while not finished.is_set():
                database.parcels.find_one_and_update({"_id": key}, SLOW_UPDATE)

        def update_scan(key):
            while not finished.is_set():
                database.scans.update_one({"_id": key}, UPDATE)
                updated_keys.append(key)

        def modify_scan(key):
            wait_until(lambda: len(updated_keys) >= 2 * UPDATE_CLIENT_COUNT, "large updates")
            while not finished.is_set():
                initial_count, start_time = len(updated_keys), time.monotonic()
                try:
                    database.scans.find_one_and_update({"_id": key}, UPDATE, {"count": 1})
                except PyMongoError as error:
                    errors.append(f"{getattr(error, 'code', None)}: {str(error)[:60]}")
                duration_s = round(time.monotonic() - start_time, 1)
                samples.append((len(updated_keys) - initial_count, duration_s))

        threads = [
            threading.Thread(target=function, args=[key])
            for function, keys in [
                (modify_parcel, range(SMALL_CLIENT_COUNT)),
                (update_scan, range(UPDATE_CLIENT_COUNT)),
                (modify_scan, range(-MEASURED_CLIENT_COUNT, 0)),
            ]
            for key in keys
        ]
        for thread in threads:
            thread.start()
        time.sleep(16)
        finished.set()
        for thread in threads:
            thread.join()
        print(f"{len(samples)} samples; worst (updates meanwhile, s): {sorted(samples)[-5:]}")
        count, duration_s = max(samples)
        return count > MAX_OVERTAKING_COUNT and (
            f"{count} large updates completed during a findAndModify of {duration_s} s; {errors=}"
        )


run_case(case)
