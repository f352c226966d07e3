"""A primary with a hung disk is not replaced while the requests that wait for it are reads by shard
key or index.

The collection is sharded by {shipment: 1}. After a restart the documents are only on the disk. All
I/O of the primary's data directory then blocks, and a client reads documents with find({shipment:
N}).

Expected (T4): the primary hands over, and no read stalls much longer than 500 ms.
Got: no hand-over; every read fails with 262 after request_timeout_ms, until some write happens to
need the log.
--control adds _id to the filter, which makes it a read by key.
"""

import time

from disk_faults import DiskFaults
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = 20_000
MAX_STALL_S = 5


def case():
    cluster = Cluster(1, 1)
    faults = DiskFaults(cluster.root)
    with cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "test.parcels", key={"shipment": 1})
        parcels = client.test.parcels
        parcels.insert_many(
            [
                {"_id": number, "shipment": number, "label": "x" * 1000}
                for number in range(DOCUMENT_COUNT)
            ]
        )
        cluster.run("restart")
        # A new primary logs its statistics once, after statistics_checkpoint_interval.
        time.sleep(13)
        primary = cluster.wait_for_members("shard0")[0]
        faults.start_fault(primary, "hang")
        try:
            outcomes = []
            for number in (5000, 15_000):
                start_time = time.monotonic()
                try:
                    outcome = parcels.find_one(
                        {"shipment": number, **({"_id": number} if IS_CONTROL else {})}
                    )["_id"]
                except PyMongoError as error:
                    outcome = f"error {getattr(error, 'code', error)}"
                outcomes.append((outcome, round(time.monotonic() - start_time, 2)))
            state = cluster.get_node(primary["name"])["state"]
        finally:
            faults.end_fault()
        print(f"(result, seconds) of each read: {outcomes}; {primary['name']} is {state}")
        if max(seconds for _, seconds in outcomes) > MAX_STALL_S:
            return f"reads by shard key stalled behind a hung disk: {outcomes}"


run_case(case)
