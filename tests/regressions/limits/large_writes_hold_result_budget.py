"""findAndModify on a document of 100 kB waits for the whole queue of large writes (T10, L11).

100 clients update their own documents of 2 MB with findAndModify, and ask only for `_id`. One more
client runs findAndModify on a document of 100 kB in another collection. No fault is involved.

Expected: few large writes complete while one small write waits.
--control makes the 100 clients use updateOne.
"""

import statistics
import threading

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

CLIENT_COUNT = 100
UPDATE = {"$inc": {"count": 1}}


def case():
    with Deployment(1, 2, log_window_bytes="64MiB") as deployment:
        scans = deployment.connect(0, maxPoolSize=CLIENT_COUNT).app.scans
        parcels = deployment.connect(1).app.parcels
        for key in range(CLIENT_COUNT):
            scans.insert_one({"_id": key, "count": 0, "scan": "x" * 2_000_000})
        parcels.insert_one({"_id": 0, "count": 0, "label": "x" * 100_000})
        completed_keys, finished = [], threading.Event()

        def update_scan(key):
            while not finished.is_set():
                if IS_CONTROL:
                    scans.update_one({"_id": key}, UPDATE)
                else:
                    scans.find_one_and_update({"_id": key}, UPDATE, projection={"_id": 1})
                completed_keys.append(key)

        threads = [threading.Thread(target=update_scan, args=[key]) for key in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        preceding_counts = []
        try:
            wait_until(lambda: len(completed_keys) >= CLIENT_COUNT, "the queue to fill")
            for _ in range(9):
                initial_count = len(completed_keys)
                parcels.find_one_and_update({"_id": 0}, UPDATE)
                preceding_counts.append(len(completed_keys) - initial_count)
        finally:
            finished.set()
            for thread in threads:
                thread.join()
        print(f"large writes during each small one: {preceding_counts}")
        median = statistics.median(preceding_counts)
        return median > CLIENT_COUNT / 2 and f"a small write waited for {median} large ones"


run_case(case)
