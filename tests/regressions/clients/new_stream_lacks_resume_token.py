"""Promises U1 and S5: a consumer saves a new stream's token, copies the collection, and resumes.

Trigger: other clients write while the stream opens. The reply to `aggregate` then holds events, and
a driver has no resume token until the application has read one. `resume_after=None` starts at the
current time, so the writes during the copy are omitted without an error. A `mongos` of MongoDB
7.0.34 returns an empty first batch, whose token the driver exposes at once.
The control has no concurrent writer.
"""

import threading

from harness import IS_CONTROL, Cluster, run_case

ROUND_COUNT = 20
WRITER_COUNT = 0 if IS_CONTROL else 4


def insert_until_stopped(parcels, stop):
    while not stop.is_set():
        parcels.insert_one({"status": "new"})


def is_write_omitted(parcels, round_number):
    # Every second stream starts at a time.
    ping_time = parcels.database.command("ping")["operationTime"]
    with parcels.watch(start_at_operation_time=ping_time if round_number % 2 else None) as stream:
        token = stream.resume_token
    parcels.insert_one({"_id": f"during copy {round_number}"})
    with parcels.watch(resume_after=token) as stream:
        parcels.insert_one({"_id": f"after copy {round_number}"})
        for event in stream:
            if event["documentKey"]["_id"] == f"during copy {round_number}":
                return False
            if event["documentKey"]["_id"] == f"after copy {round_number}":
                return True
    raise RuntimeError("the stream ended")


def check_streams():
    with Cluster(shard_count=2, router_count=1) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.insert_one({})
        stop = threading.Event()
        writers = [
            threading.Thread(target=insert_until_stopped, args=(parcels, stop))
            for _ in range(WRITER_COUNT)
        ]
        for writer in writers:
            writer.start()
        try:
            omitted_count = sum(is_write_omitted(parcels, number) for number in range(ROUND_COUNT))
        finally:
            stop.set()
            for writer in writers:
                writer.join()
    if omitted_count:
        return f"{omitted_count} of {ROUND_COUNT} streams omitted the write during the copy"
    return None


if __name__ == "__main__":
    run_case(check_streams)
