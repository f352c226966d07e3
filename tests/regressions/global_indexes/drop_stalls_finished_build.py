"""A `createIndexes` of a global index answers once its build has ended.

Trigger: the collection is dropped during the command. The command can then wait for the whole
`request_timeout_ms`, with every node up, and reports success. --control drops it afterwards.
"""

import contextlib
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

ATTEMPT_COUNT = 100
MAX_DURATION_S = 8


def check_builds():
    with Cluster(shard_count=3, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        parcels = client.app.parcels
        for attempt in range(ATTEMPT_COUNT):
            client.admin.command("shardCollection", "app.parcels", key={"_id": "hashed"})
            parcels.insert_one({"reference": 1})
            drop = threading.Timer(attempt % 25 / 1000, parcels.drop)
            if not IS_CONTROL:
                drop.start()
            start_time = time.monotonic()
            with contextlib.suppress(OperationFailure):
                parcels.create_index("reference", **{"global": True})
            duration_s = time.monotonic() - start_time
            if duration_s > MAX_DURATION_S:
                return f"createIndexes took {duration_s:.1f} s on a collection of one document"
            if not IS_CONTROL:
                drop.join()
            parcels.drop()
        return None


run_case(check_builds)
