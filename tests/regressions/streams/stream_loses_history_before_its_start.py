"""S7: a stream fails with code 286 because the log was trimmed before its start.

Steps: open a stream at a time 6 s ahead. Before that time, write four times the log's window.
Expected: the stream returns the insert that follows its start. Got: code 286.
--control writes nothing before the start.
"""

import time

from bson import Timestamp
from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

START_DELAY_S = 6


def check_stream():
    with Deployment(log_window_bytes="8MiB") as deployment:
        parcels = deployment.connect().test.parcels
        parcels.insert_one({})
        start_seconds = int(time.time()) + START_DELAY_S
        stream = parcels.watch(start_at_operation_time=Timestamp(start_seconds, 0))
        inserted_count = 0
        while not IS_CONTROL and inserted_count < 128 and time.time() < start_seconds - 2:
            parcels.insert_one({"label": "x" * 256 * 1024})
            inserted_count += 1
        time.sleep(max(0, start_seconds + 0.1 - time.time()))
        parcels.insert_one({"_id": "after"})
        try:
            while stream.next()["documentKey"]["_id"] != "after":
                pass
        except OperationFailure as error:
            return f"after {inserted_count} inserts, the stream failed with {error.code}"


run_case(check_stream)
