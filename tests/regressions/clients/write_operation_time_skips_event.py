"""A stream that starts at a write's operationTime silently omits that write if other clients write
concurrently.

Expected (S7, S8, Q1): startAtOperationTime is inclusive, and a single write's operationTime is its
event's clusterTime.
Got: the reply has the shard's applied time after the commit, which is that of the last write in the
same group commit.
--control omits the concurrent writers. --reference PORT runs against a MongoDB on that port
instead.
"""

import sys
import threading

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient

WRITE_COUNT = 30


def check_streams(client):
    collection = client.freight.shipments
    collection.drop()
    collection.insert_one({})
    is_finished = threading.Event()

    def insert_other_documents():
        while not is_finished.is_set():
            collection.insert_one({})

    writers = [
        threading.Thread(target=insert_other_documents) for _ in range(0 if IS_CONTROL else 8)
    ]
    for writer in writers:
        writer.start()
    operation_times = []
    for index in range(WRITE_COUNT + 1):
        with client.start_session() as session:
            collection.insert_one({"_id": index, "is_checked": True}, session=session)
            operation_times.append(session.operation_time)
    is_finished.set()
    for writer in writers:
        writer.join()
    skipped_count = 0
    for index in range(WRITE_COUNT):
        pipeline = [{"$match": {"fullDocument.is_checked": True}}]
        with collection.watch(pipeline, start_at_operation_time=operation_times[index]) as stream:
            skipped_count += next(stream)["documentKey"]["_id"] > index
    return (
        f"{skipped_count} of {WRITE_COUNT} streams omit the write at whose operationTime they start"
        if skipped_count
        else None
    )


def run_check():
    if "--reference" in sys.argv:
        return check_streams(
            MongoClient("127.0.0.1", int(sys.argv[sys.argv.index("--reference") + 1]))
        )
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_streams(cluster.connect())


run_case(run_check)
