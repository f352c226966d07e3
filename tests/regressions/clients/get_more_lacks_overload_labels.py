"""A getMore that the router refuses for overload lacks SystemOverloadedError, so its scan fails.

Expected (E5, L9): code 462 has that label, and PyMongo repeats the command after a back-off, as it
does for a find. --control sends a find in place of the getMore.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

COMMAND_LIMIT = 2


def case():
    settings = {"cache_bytes": "64MiB", "max_running_command_count": COMMAND_LIMIT}
    with Cluster(shard_count=1, router_count=1, **settings) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.insert_many({"_id": index} for index in range(10))
        cursor = parcels.find(batch_size=2)
        next(cursor)
        streams = [parcels.watch(max_await_time_ms=3000) for _ in range(COMMAND_LIMIT)]
        with ThreadPoolExecutor(COMMAND_LIMIT) as executor:
            for stream in streams:
                executor.submit(stream.try_next)
            time.sleep(0.3)
            try:
                list(parcels.find() if IS_CONTROL else cursor)
            except OperationFailure as error:
                assert error.code == 462, error
                if not error.has_error_label("SystemOverloadedError"):
                    return f"code 462 has the labels {error.details.get('errorLabels')}"
    return None


run_case(case)
