"""A range move of large documents must not displace the changes before it.

The move has three times log_window_bytes, in documents of DOCUMENT_BYTES. Expected: a stream that
has missed one write and the move resumes. --control moves the same bytes in documents of 2 KB.
"""

import os

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

WINDOW_BYTES = 32 << 20
DOCUMENT_BYTES = 2000 if IS_CONTROL else int(os.environ.get("DOCUMENT_BYTES", 2_000_000))


def check_history():
    with Deployment(2, 1, log_window_bytes=WINDOW_BYTES, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.history", key={"_id": 1})
        client.app.history.insert_many(
            {"_id": key, "padding": os.urandom(DOCUMENT_BYTES)}
            for key in range(3 * WINDOW_BYTES // DOCUMENT_BYTES)
        )
        with client.app.parcels.watch() as stream:
            client.app.parcels.insert_one({"_id": "first"})
            token = stream.next()["_id"]
        client.app.parcels.insert_one({"_id": "missed"})
        client.admin.command("moveChunk", "app.history", find={"_id": 0}, to="shard1")
        try:
            with client.app.parcels.watch(resume_after=token) as stream:
                assert stream.next()["documentKey"] == {"_id": "missed"}
        except OperationFailure as error:
            return f"the stream fails with code {error.code}: {error.details['errmsg']}"
    return None


run_case(check_history)
