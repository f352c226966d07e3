"""A paused router blocks other routers' large writes on a shard (T5, L11).

Router 0 is paused while 60 findAndModify commands on documents of 4 MB wait at the primary. A
client of router 1 meanwhile updates another document, of 300 kB.
Expected: no update waits until the paused router's connection has timed out, after 3 s.
--control omits the pause.
"""

import os
import signal
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError

CLIENT_COUNT = 60
DOCUMENT_COUNT = int(os.environ.get("DOCUMENT_COUNT", "4"))


def case():
    with Deployment(1, 2) as deployment:
        paused = deployment.connect(0, retryWrites=False, minPoolSize=CLIENT_COUNT).app.parcels
        parcels = deployment.connect(1).app.parcels
        for key in range(DOCUMENT_COUNT):
            paused.insert_one({"_id": key, "scan": "x" * 4_000_000})
        parcels.insert_one({"_id": "other", "scan": "x" * 300_000})
        time.sleep(1.5)

        def modify_document(key):
            try:
                paused.find_one_and_update({"_id": key}, {"$inc": {"count": 1}})
            except PyMongoError:
                pass

        for index in range(CLIENT_COUNT):
            threading.Thread(target=modify_document, args=[index % DOCUMENT_COUNT]).start()
        time.sleep(0.05)
        if not IS_CONTROL:
            deployment.routers[0].process.send_signal(signal.SIGSTOP)
        durations, end_time = [], time.monotonic() + 12
        while (start_time := time.monotonic()) < end_time:
            try:
                parcels.update_one({"_id": "other"}, {"$inc": {"count": 1}})
            except PyMongoError as error:
                print(f"updateOne failed: {str(error)[:200]}")
            durations.append(round(time.monotonic() - start_time, 1))
            time.sleep(0.1)
        print("updates of over 0.2 s:", [duration for duration in durations if duration > 0.2])
        return max(durations) > 2.5 and f"an update through another router took {max(durations)} s"


run_case(case)
