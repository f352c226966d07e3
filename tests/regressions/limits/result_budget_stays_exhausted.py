"""After one short pause of a router, queued large writes hold the result budget for as long as
their load lasts, so a small findAndModify waits for their whole queue (T10, L11).

60 clients update their own documents of 2 MB with findAndModify through router-0, which is paused
once for 2 s. After it has resumed and the queue has turned over three times, a client of router-1
runs findAndModify on a document of 100 kB in another collection.

Expected: few large writes complete while one small write waits, as before the pause.
--control omits the pause.
"""

import signal
import statistics
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

CLIENT_COUNT = 60
UPDATE = {"$inc": {"count": 1}}


def case():
    with Deployment(1, 2, log_window_bytes="64MiB") as deployment:
        scans = deployment.connect(0).app.scans
        parcels = deployment.connect(1).app.parcels
        for key in range(CLIENT_COUNT):
            scans.insert_one({"_id": key, "count": 0, "scan": "x" * 2_000_000})
        parcels.insert_one({"_id": 0, "count": 0, "label": "x" * 100_000})
        completed_keys, finished = [], threading.Event()

        def update_scan(key):
            while not finished.is_set():
                scans.find_one_and_update({"_id": key}, UPDATE)
                completed_keys.append(key)

        def measure_preceding_count(earlier_write_count):
            end_count = len(completed_keys) + earlier_write_count
            wait_until(lambda: len(completed_keys) >= end_count, "large writes to complete")
            counts = []
            for _ in range(5):
                initial_count = len(completed_keys)
                parcels.find_one_and_update({"_id": 0}, UPDATE)
                counts.append(len(completed_keys) - initial_count)
            print(f"large writes during each small one: {counts}")
            return statistics.median(counts)

        threads = [threading.Thread(target=update_scan, args=[key]) for key in range(CLIENT_COUNT)]
        for thread in threads:
            thread.start()
        try:
            initial_median = measure_preceding_count(CLIENT_COUNT)
            if not IS_CONTROL:
                deployment.routers[0].process.send_signal(signal.SIGSTOP)
                time.sleep(2)
                deployment.routers[0].process.send_signal(signal.SIGCONT)
            median = measure_preceding_count(3 * CLIENT_COUNT)
        finally:
            finished.set()
            for thread in threads:
                thread.join()
        return median > CLIENT_COUNT / 3 and (
            f"a small write waits for {median} large ones, and for {initial_median} at the start"
        )


run_case(case)
