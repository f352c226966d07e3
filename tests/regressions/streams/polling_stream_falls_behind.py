"""S4, 'Delay' in change_streams.md: a single polling consumer falls ever further behind.

A stream watches a quiet collection, while another collection of its shard gets 4 MB/s, a little
less than a shard of the brief. The consumer resumes after an outage of 5 s. It calls try_next with
maxAwaitTimeMS=1, and sleeps for 1 s after an empty batch. Each getMore reads only about 1 MB of the
log. Expected: it gets the event of a write from before a poll within three polls. MongoDB 7.0.34
needs one. --control sets maxAwaitTimeMS=1000. MONGODB_PORT=N runs the steps on a MongoDB at
127.0.0.1:N instead.
"""

import os
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient

AWAIT_MS = 1000 if IS_CONTROL else 1
POLL_COUNT = 16
MAX_EMPTY_COUNT = 3


def write_parcels(parcels, is_stopped):
    while not is_stopped.wait(0.025):
        parcels.replace_one({"_id": 0}, {"scans": os.urandom(100_000)}, upsert=True)


def check_consumer(client):
    notices, is_stopped = client.polling.notices, threading.Event()
    notices.insert_one({})
    with notices.watch() as stream:
        token = stream.resume_token
    threading.Thread(target=write_parcels, args=(client.polling.parcels, is_stopped)).start()
    try:
        time.sleep(5)
        with notices.watch(resume_after=token, max_await_time_ms=AWAIT_MS) as stream:
            time.sleep(1)
            notices.insert_one({})
            for empty_count in range(POLL_COUNT):  # noqa: B007
                if stream.try_next() is not None:
                    break
                time.sleep(1)
            # The first byte is a format, and the next four are the position's seconds.
            lag_s = time.time() - int(stream.resume_token["_data"][2:10], 16)
    finally:
        is_stopped.set()
    summary = f"after at least {empty_count} empty batches, the stream is {lag_s:.0f} s behind"
    print(summary)
    return summary if empty_count > MAX_EMPTY_COUNT else None


def case():
    if port := os.environ.get("MONGODB_PORT"):
        return check_consumer(MongoClient("127.0.0.1", int(port), directConnection=True))
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_consumer(cluster.connect())


run_case(case)
