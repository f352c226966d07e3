"""A consumer that copies a collection and then streams from the copy's time loses writes.

Usage: copy_then_stream_loses_writes.py [--control]

In a causally consistent session, the consumer takes the operationTime T of a ping, reads the whole
collection from the primaries (the driver sends afterClusterTime T), and watches with
startAtOperationTime T. Other clients insert. There is no fault.
Expected (Q1, E9): each acknowledged insert is in the copy or in the stream.
--control reads the copy from followers, which do wait for T.
MONGODB_PORT=N runs the same steps on a MongoDB at 127.0.0.1:N instead.
"""

import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient, ReadPreference
from pymongo.read_concern import ReadConcern

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", "8"))
COPY_COUNT = 20
WRITER_COUNT = 4


def insert_parcels(parcels, keys, is_stopped):
    """Returns the acknowledged keys."""
    inserted_keys = set()
    while not is_stopped.is_set():
        inserted_keys.add(parcels.insert_one({"_id": next(keys)}).inserted_id)
    return inserted_keys


def copy_parcels(client, parcels):
    """Returns the start time and the copied keys."""
    source = parcels.with_options(
        read_concern=ReadConcern("majority"),
        read_preference=ReadPreference.SECONDARY if IS_CONTROL else ReadPreference.PRIMARY,
    )
    with client.start_session(causal_consistency=True) as session:
        client.admin.command("ping", session=session)
        start_time = session.operation_time
        return start_time, {parcel["_id"] for parcel in source.find(session=session)}


def read_streamed_keys(parcels, start_time):
    keys = set()
    with parcels.watch(start_at_operation_time=start_time) as stream:
        while (key := stream.next()["documentKey"]["_id"]) != "end":
            keys.add(key)
    return keys


def count_lost_inserts(client, parcels):
    """Returns one count for each of COPY_COUNT consumers."""
    parcels.delete_many({})
    keys, is_stopped = itertools.count(), threading.Event()
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [
            executor.submit(insert_parcels, parcels, keys, is_stopped) for _ in range(WRITER_COUNT)
        ]
        try:
            time.sleep(0.1)
            copies = [copy_parcels(client, parcels) for _ in range(COPY_COUNT)]
        finally:
            is_stopped.set()
    parcels.insert_one({"_id": "end"})
    inserted_keys = set().union(*(writer.result() for writer in writers))
    return [
        len(inserted_keys - copied_keys - read_streamed_keys(parcels, start_time))
        for start_time, copied_keys in copies
    ]


def run_rounds(client):
    parcels = client.tracking.parcels
    if client.is_mongos:
        client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
    counts = [count for _ in range(ROUND_COUNT) for count in count_lost_inserts(client, parcels)]
    summary = (
        f"{len(counts) - counts.count(0)} of {len(counts)} consumers lack {sum(counts)} "
        "acknowledged inserts"
    )
    print(summary)
    return summary if any(counts) else None


def case():
    if port := os.environ.get("MONGODB_PORT"):
        return run_rounds(MongoClient("127.0.0.1", int(port)))
    with Cluster(shard_count=2, router_count=1) as cluster:
        return run_rounds(cluster.connect())


run_case(case)
