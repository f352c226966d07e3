"""Promise U1: a router answers as a `mongos` of MongoDB 7.0, except as documented.

Each check returns its result, and that of MongoDB 7.0.34. The control runs the nearest request on
which both agree. A difference that the manual lists may leave this script.
"""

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
    """A consumer of one database never learns the documents that a rename brings into it."""
    source = client["tracking" if IS_CONTROL else "staging"].imported

    def import_collection():
        source.insert_one({"_id": 1})
        client.admin.command("renameCollection", source.full_name, to="tracking.depots")

    events = list_events(client.tracking, import_collection)
    return [event["operationType"] for event in events], ["insert", "rename"]


def check_rename_out_of_database(client):
    client.tracking.old.insert_one({})
    target = "tracking.older" if IS_CONTROL else "archive.old"
    events = list_events(
        client.tracking,
        lambda: client.admin.command("renameCollection", "tracking.old", to=target),
    )
    return [event["operationType"] for event in events], ["rename" if IS_CONTROL else "drop"]


def check_session_fields(client):
    def insert_in_transaction():
        with client.start_session() as session:
            session.with_transaction(
                lambda _: client.tracking.parcels.insert_one({}, session=session)
            )

    (event,) = list_events(client.tracking, insert_in_transaction)
    return ("id" if IS_CONTROL else "uid") in event["lsid"], True


def check_token_projection(client):
    parcels = client.tracking.parcels
    with parcels.watch([{"$project": {"_id" if IS_CONTROL else "_id._data": 1}}]) as stream:
        parcels.insert_one({})
        return list(stream.next()), ["_id"]


def check_explain_of_out(client):
    pipeline = [{"$match": {}} if IS_CONTROL else {"$out": "copy"}]
    return client.tracking.command("aggregate", "parcels", pipeline=pipeline, explain=True)["ok"], 1


CHECKS = [
    check_rename_into_database,
    check_rename_out_of_database,
    check_session_fields,
    check_token_projection,
    check_explain_of_out,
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
