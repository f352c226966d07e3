"""The retry of an insert that was applied before a drop or a rename creates the collection again
(W4, B4, E6).

The retry fails with 175 and stores nothing, but leaves an empty, unsharded collection under the old
name. So the dropped database is listed again, and a rename to that name fails with 48.
`--control` sends no retry.
"""

import uuid

from bson import Binary, Int64
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def send_insert(database, session):
    command = {"insert": "parcels", "documents": [{"_id": 1}], "txnNumber": Int64(1)}
    return database.command(command, session=session, check=False)


def check_retry():
    violations = []
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        for name in ("dropped", "renamed"):
            database, session = client[name], client.start_session()
            session._materialize()
            # A pooled session would have used this txnNumber already.
            session._server_session.session_id = {"id": Binary(uuid.uuid4().bytes, 4)}
            if send_insert(database, session).get("n") != 1:
                raise RuntimeError(f"the first insert into {name}.parcels failed")
            if name == "dropped":
                client.drop_database(name)
            else:
                database.parcels.rename("archive")
            if not IS_CONTROL:
                print(name, "retry: code", send_insert(database, session).get("code"))
            if "parcels" in database.list_collection_names():
                violations.append(f"{name}.parcels exists again")
        try:
            client.renamed.archive.rename("parcels")
        except OperationFailure as error:
            violations.append(f"the rename back fails with code {error.code}")
    return "; ".join(violations)


run_case(check_retry)
