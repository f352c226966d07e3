"""W13: a cursor survives migrations. An index scan that cannot continue exactly fails with code 175
(queries.md, 'Updates during a scan').

Trigger: while a cursor on a secondary index is open, its shard is removed as operations.md says:
`removeShard` until it is completed, and then the members stop. --control leaves them running.
"""

import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 1000


def check_cursor():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        parcels = client.app.parcels
        parcels.insert_many({"_id": key, "weight": key} for key in range(DOCUMENT_COUNT))
        parcels.create_index("weight")
        cursor = parcels.find().sort("weight").batch_size(10)
        keys = [next(cursor)["_id"]]
        wait_until(
            lambda: client.admin.command("removeShard", "shard0")["state"] == "completed",
            "the removal of shard0",
        )
        for member in [] if IS_CONTROL else deployment.sets["shard0"]:
            member.stop(signal.SIGTERM)
        start_time = time.monotonic()
        try:
            keys += [document["_id"] for document in cursor]
        except OperationFailure as error:
            if error.code == 175:
                return None
            duration_s = time.monotonic() - start_time
            return (
                f"getMore failed with code {error.code} after {duration_s:.0f} s: "
                f"{str(error)[:120]}"
            )
        return (
            None
            if keys == list(range(DOCUMENT_COUNT))
            else f"the cursor returned {len(keys)} documents"
        )


run_case(check_cursor)
