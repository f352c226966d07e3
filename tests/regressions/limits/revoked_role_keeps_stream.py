"""A user whose `read` role was revoked keeps reading new documents through an open change stream or
cursor.

Expected (A5, A6): 2 s after revokeRolesFromUser, the user's open connections lose the role, so
getMore fails.
Got: getMore checks only the user's name. The stream and the cursor return a document that was
inserted 4 s after the revocation, and the stream does so for as long as it is polled. A user that
is dropped and created again without any role continues its predecessor's stream too.
--control opens the stream and the cursor after the revocation.
"""

import time

from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from secure_cluster import SecureCluster


def read_batch(database, session, cursor_id):
    reply = database.command(
        "getMore", cursor_id, collection="shipments", maxTimeMS=2000, session=session
    )
    return reply["cursor"]["nextBatch"]


def check_access(cluster, root, user_name, command, remove_access, is_recreated):
    """Returns True if a document that was inserted after `remove_access()` reaches the user."""
    cluster.create_user(user_name, ("read", "freight"))
    client = cluster.log_in(user_name)
    session = client.start_session()
    cursor_id = client.freight.command(command, session=session)["cursor"]["id"]
    remove_access()
    time.sleep(4)
    if is_recreated:
        # The connections of the dropped user are logged out. The new user names the same session.
        session_id = session.session_id
        client = cluster.log_in(user_name)
        session = client.start_session()
        session.session_id.update(session_id)
    secret = f"written after {user_name} lost access"
    root.freight.shipments.insert_one({"secret": secret})
    try:
        client.freight.shipments.find_one()
        raise RuntimeError(f"{user_name} can still run find")
    except PyMongoError as error:
        assert error.code == 13, error
    try:
        if IS_CONTROL:
            cursor_id = client.freight.command(command, session=session)["cursor"]["id"]
        return any(secret in str(read_batch(client.freight, session, cursor_id)) for _ in range(3))
    except PyMongoError as error:
        print(f"{user_name}: refused with code {getattr(error, 'code', None)}")
        return False


def run_revocations():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        root = cluster.log_in_as_root()
        root.freight.shipments.insert_many([{"_id": index} for index in range(10)])
        watch = {"aggregate": "shipments", "pipeline": [{"$changeStream": {}}], "cursor": {}}
        find = {"find": "shipments", "batchSize": 1}

        def revoke_role(user_name):
            root.admin.command(
                "revokeRolesFromUser", user_name, roles=[{"role": "read", "db": "freight"}]
            )

        def recreate_user(user_name):
            root.admin.command("dropUser", user_name)
            cluster.create_user(user_name)

        cases = [
            ("revoked_stream", watch, revoke_role),
            ("revoked_cursor", find, revoke_role),
            ("recreated_stream", watch, recreate_user),
        ]
        leaks = [
            name
            for name, command, remove in cases
            if check_access(
                cluster, root, name, command, lambda: remove(name), remove is recreate_user
            )
        ]
        return f"users without any role read a later insert: {leaks}" if leaks else None


run_case(run_revocations)
