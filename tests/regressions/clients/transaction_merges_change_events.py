"""Promise S2: each write that changed a document has one event (docs/change_streams.md).

Trigger: one transaction writes a document twice. The first pair is the outbox pattern, which
inserts a message and deletes it at once, so that only the change stream carries it.
The control commits each write in a transaction of its own.
"""

import time

from harness import IS_CONTROL, Cluster, run_case

# Each has a name, two writes, and the events of MongoDB 7.0.34.
CASES = [
    (
        "insert, delete",
        lambda parcels, session: parcels.insert_one({"_id": 1, "status": "sms"}, session=session),
        lambda parcels, session: parcels.delete_one({"_id": 1}, session=session),
        [("insert", "sms"), ("delete", None)],
    ),
    (
        "update, update",
        lambda parcels, session: set_status(parcels, session, 2, "delivered"),
        lambda parcels, session: set_status(parcels, session, 2, "archived"),
        [("update", "delivered"), ("update", "archived")],
    ),
    (
        "insert, update",
        lambda parcels, session: parcels.insert_one({"_id": 3, "status": "new"}, session=session),
        lambda parcels, session: set_status(parcels, session, 3, "paid"),
        [("insert", "new"), ("update", "paid")],
    ),
    (
        "delete, insert",
        lambda parcels, session: parcels.delete_one({"_id": 4}, session=session),
        lambda parcels, session: parcels.insert_one({"_id": 4, "status": "new"}, session=session),
        [("delete", None), ("insert", "new")],
    ),
    (
        "update, delete",
        lambda parcels, session: set_status(parcels, session, 5, "delivered"),
        lambda parcels, session: parcels.delete_one({"_id": 5}, session=session),
        [("update", "delivered"), ("delete", None)],
    ),
]


def set_status(parcels, session, parcel_id, status):
    parcels.update_one({"_id": parcel_id}, {"$set": {"status": status}}, session=session)


def read_events(stream, last_id):
    """Returns (operationType, status) of each event before that of the document `last_id`."""
    events = []
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        event = stream.try_next()
        if event is None:
            continue
        if event["documentKey"]["_id"] == last_id:
            return events
        fields = event.get("fullDocument") or event.get("updateDescription", {}).get(
            "updatedFields"
        )
        events.append((event["operationType"], (fields or {}).get("status")))
    raise TimeoutError(f"the event of _id={last_id} did not arrive within 30 s")


def check_events(client):
    parcels = client.tracking.parcels
    parcels.insert_many({"_id": parcel_id, "status": "sent"} for parcel_id in (2, 4, 5))
    violations = []
    with parcels.watch() as stream, client.start_session() as session:
        for name, first_write, second_write, expected in CASES:
            groups = (
                [[first_write], [second_write]] if IS_CONTROL else [[first_write, second_write]]
            )
            for writes in groups:
                with session.start_transaction():
                    for write in writes:
                        write(parcels, session)
            parcels.insert_one({"_id": name})
            events = read_events(stream, name)
            if events != expected:
                violations.append(f"{name}: events={events}, expected={expected}")
    return "\n".join(violations)


def run_cluster():
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_events(cluster.connect())


if __name__ == "__main__":
    run_case(run_cluster)
