"""Promise U1: MongoDB 7.0's answer is the intended one, except where docs/compatibility.md or
docs/queries.md lists a difference. None of these is listed.

Trigger: requests from the test suites of PyMongo, Mongoose and Parse Server, and two of a change
stream. Each case has the answer of MongoDB 7.0.34. The control runs the cases that agree.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def create_existing_in_transaction(database):
    with database.client.start_session() as session, session.start_transaction():
        return database.command("create", "parcels", session=session)["ok"]


def find_ids(database, selector):
    return [document["_id"] for document in database.parcels.find(selector)]


def kill_waiting_cursor(database):
    """Returns whether a getMore that may wait 20 s ends within 10 s of its start."""
    with database.client.start_session() as session:
        pipeline = [{"$changeStream": {}}]
        reply = database.command(
            "aggregate", "parcels", pipeline=pipeline, cursor={}, session=session
        )
        cursor_id = reply["cursor"]["id"]
        threading.Timer(
            2, database.command, ["killCursors", "parcels"], {"cursors": [cursor_id]}
        ).start()
        start_time = time.monotonic()
        try:
            while True:
                database.command(
                    "getMore", cursor_id, collection="parcels", maxTimeMS=20000, session=session
                )
        except OperationFailure:
            return time.monotonic() - start_time < 10


def watch_view_drop(database):
    """Returns the type of the first event that follows the creation of a view."""
    database.command("create", "late", viewOn="parcels", pipeline=[])
    with database.watch() as stream:
        database.late.drop()
        database.other.insert_one({})
        return stream.next()["operationType"]


NEAR = {"position": {"$nearSphere": [0, 0]}}
AGREEING_CASES = [
    ("$nearSphere", lambda database: find_ids(database, NEAR), [1]),
    ("$all", lambda database: find_ids(database, {"tags": {"$all": [{"a": "x"}]}}), []),
]
DIFFERING_CASES = [
    (
        "create of an existing collection in a transaction",
        create_existing_in_transaction,
        "code 48",
    ),
    (
        "$nearSphere in an $or of one branch",
        lambda database: find_ids(database, {"$or": [NEAR]}),
        [1],
    ),
    (
        "$all of a document whose first name starts with $",
        lambda database: find_ids(database, {"tags": {"$all": [{"$unknown": "x"}]}}),
        [],
    ),
    ("killCursors ends a waiting getMore", kill_waiting_cursor, True),
    ("first event after the drop of a view", watch_view_drop, "insert"),
]


def compare_answers(client):
    database = client.differences
    database.parcels.insert_one({"_id": 1, "position": [1, 1], "tags": ["x"]})
    database.parcels.create_index([("position", "2d")])
    violations = []
    for name, run_request, expected in AGREEING_CASES if IS_CONTROL else DIFFERING_CASES:
        try:
            actual = run_request(database)
        except OperationFailure as error:
            actual = f"code {error.code}"
        if actual != expected:
            violations.append(f"{name}: actual={actual!r}, expected={expected!r}")
    return "\n".join(violations)


def run_cluster():
    with Cluster(shard_count=1, router_count=1) as cluster:
        return compare_answers(cluster.connect())


if __name__ == "__main__":
    run_case(run_cluster)
