"""S6: a global index is built, and its entries exceed log_window_bytes.

A stream's consumer misses one write before the build. Expected: the stream resumes, because an
index build does not displace clients' changes.
Got: code 286. The shards log the entries with change records, so they cannot condense them.
--control builds a local index with the same key.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

WINDOW_BYTES = 8 << 20
DOCUMENT_COUNT = 20_000
BARCODES_PER_DOCUMENT = 20


def check_history():
    with Cluster(
        router_count=1, log_window_bytes=WINDOW_BYTES, balancer_enabled="false"
    ) as cluster:
        client = cluster.connect()
        pallets, parcels = client.ravelo.pallets, client.ravelo.parcels
        client.admin.command("shardCollection", pallets.full_name, key={"_id": "hashed"})
        documents = (
            {
                "_id": key,
                "barcodes": [f"{key:08}-{index:08}" for index in range(BARCODES_PER_DOCUMENT)],
            }
            for key in range(DOCUMENT_COUNT)
        )
        pallets.insert_many(documents, ordered=False)
        with parcels.watch() as stream:
            parcels.insert_one({"_id": "first"})
            token = stream.next()["_id"]
        parcels.insert_one({"_id": "missed"})
        pallets.create_index("barcodes", **({} if IS_CONTROL else {"global": True}))
        time.sleep(3)
        try:
            with parcels.watch(resume_after=token) as stream:
                assert stream.next()["documentKey"] == {"_id": "missed"}
        except OperationFailure as error:
            return f"the stream fails with code {error.code}: {error.details['errmsg']}"
    return None


run_case(check_history)
