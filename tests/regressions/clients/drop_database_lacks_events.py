"""Promise S9: `dropDatabase` has an event, and `invalidate` then ends the database's streams.

Trigger: a client inserts into the database while it is dropped, and so creates a collection again
before the database's record is removed. The command succeeds, but has only its `drop` events.
MongoDB 7.0.34 reports `dropDatabase` and `invalidate`. The control has no concurrent writer.

With the argument `stall`, a shard is paused instead until the command has failed with code 262.
Promise C2 says that the command then continues, but only the collections are dropped.
"""

import contextlib
import signal
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

ROUND_COUNT = 80
EXPECTED_EVENTS = ["drop", "drop", "dropDatabase", "invalidate"]


def insert_until_stopped(parcels, stop):
    while not IS_CONTROL and not stop.is_set():
        with contextlib.suppress(OperationFailure):
            parcels.insert_one({})


def list_drop_events(client, writer_client, name):
    """Drops the database `name`, and returns the types of its stream's events, except inserts."""
    database = client[name]
    database.parcels.insert_one({})
    database.depots.insert_one({})
    stop = threading.Event()
    writer = threading.Thread(target=insert_until_stopped, args=(writer_client[name].parcels, stop))
    with database.watch() as stream:
        writer.start()
        try:
            time.sleep(0.05)
            client.drop_database(name)
        finally:
            stop.set()
            writer.join()
        database.last.insert_one({})
        events = []
        for event in stream:
            if event["operationType"] != "insert":
                events.append(event["operationType"])
            elif event["ns"]["coll"] == "last":
                break
    return events


def check_events():
    with Cluster() as cluster:
        clients = cluster.connect(0), cluster.connect(1)
        results = [list_drop_events(*clients, f"tenant{number}") for number in range(ROUND_COUNT)]
    wrong = [events for events in results if events != EXPECTED_EVENTS]
    if wrong:
        return (
            f"{len(wrong)} of {ROUND_COUNT} drops had events={wrong[0]}, expected={EXPECTED_EVENTS}"
        )
    return None


def check_stalled_drop():
    with Cluster() as cluster:
        database = cluster.connect().tenant
        database.client.admin.command("shardCollection", "tenant.parcels", key={"_id": "hashed"})
        stream = database.watch()
        members = [] if IS_CONTROL else cluster.wait_for_members("shard1")
        for member in members:
            cluster.send_signal(member, signal.SIGSTOP)
        reply = database.command("dropDatabase", 1, maxTimeMS=1500, check=False)
        for member in members:
            cluster.send_signal(member, signal.SIGCONT)
        events = []
        deadline = time.monotonic() + 10
        while stream.alive and time.monotonic() < deadline:
            if event := stream.try_next():
                events.append(event["operationType"])
    if events in ([], EXPECTED_EVENTS[1:]):
        return None
    return f"after code={reply.get('code')}: events={events}, expected={EXPECTED_EVENTS[1:]}"


if __name__ == "__main__":
    run_case(check_stalled_drop if "stall" in sys.argv else check_events)
