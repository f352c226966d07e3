"""Promise U1: a router answers as a `mongos` of MongoDB 7.0, except as documented.

Each check returns its result, and that of MongoDB 7.0.34 or the difference that compatibility.md
lists. The control runs the nearest request on which both agree.
"""

import hashlib

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def list_events(database, change):
    """Returns the events of `database` during `change`."""
    with database.watch() as stream:
        change()
        database.last.insert_one({})
        events = []
        while (event := stream.next())["ns"].get("coll") != "last":
            events.append(event)
        return events


def check_rename_into_database(client):
    source = client["tracking" if IS_CONTROL else "staging"].imported

    def import_collection():
        source.insert_one({"_id": 1})
        client.admin.command("renameCollection", source.full_name, to="tracking.depots")

    events = list_events(client.tracking, import_collection)
    return [event["operationType"] for event in events], ["insert"] * IS_CONTROL + ["rename"]


def check_rename_out_of_database(client):
    client.tracking.old.insert_one({})
    target = "tracking.older" if IS_CONTROL else "archive.old"
    events = list_events(
        client.tracking,
        lambda: client.admin.command("renameCollection", "tracking.old", to=target),
    )
    return [event["operationType"] for event in events], ["rename"]


def check_session_fields(client):
    def insert_in_transaction():
        with client.start_session() as session:
            session.with_transaction(
                lambda _: client.tracking.parcels.insert_one({}, session=session)
            )

    (event,) = list_events(client.tracking, insert_in_transaction)
    if IS_CONTROL:
        return "id" in event["lsid"], True
    return event["lsid"].get("uid"), hashlib.sha256(b"").digest()


CHECKS = [
    check_rename_into_database,
    check_rename_out_of_database,
    check_session_fields,
]


def list_differences(client):
    client.tracking.parcels.insert_one({})
    differences = []
    for check in CHECKS:
        try:
            actual, expected = check(client)
        except OperationFailure as error:
            actual, expected = f"code {error.code}", "success"
        if actual != expected:
            differences.append(f"{check.__name__}: actual={actual}, expected={expected}")
    return "\n".join(differences)


def run_cluster():
    with Cluster(shard_count=1, router_count=1) as cluster:
        return list_differences(cluster.connect())


if __name__ == "__main__":
    run_case(run_cluster)
