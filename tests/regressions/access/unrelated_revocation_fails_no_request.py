"""A revocation makes every router's users stale. It must fail no request of another user.

Trigger: before each step of one user, another user is dropped through another router.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness import run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

DOCUMENT_COUNT = 3000


def run_requests(client, drop_other_user):
    items = client.app.items
    cursor = items.find({"grade": {"$gte": 0}}, batch_size=500).hint("grade_1")
    keys = []
    for document in cursor:
        keys.append(document["_id"])
        if len(keys) % 500 == 0:
            drop_other_user()
    assert keys == list(range(DOCUMENT_COUNT)), f"the index cursor returned {len(keys)} documents"

    with client.start_session() as session, session.start_transaction():
        for key in range(3):
            client.app.events.insert_one({"_id": key}, session=session)
            drop_other_user()
            assert client.app.events.count_documents({}, session=session) == key + 1
            drop_other_user()
            listing = client.admin.command("listTransactions")
            assert len(listing["transactions"]) == 1 and not listing["unavailableShards"], listing
            drop_other_user()
    assert client.app.events.count_documents({}) == 3

    # These confirm their user when they begin, so the revocation must come while they run.
    def change_catalog():
        end_time = time.monotonic() + 3
        while time.monotonic() < end_time:
            items.aggregate([{"$limit": 5}, {"$out": "copy"}])
            client.app.copy.create_index("grade")
            client.app.copy.rename("renamed", dropTarget=True)
            assert client.app.renamed.count_documents({}) == 5

    changes = ThreadPoolExecutor().submit(change_catalog)
    while not changes.done():
        drop_other_user()
    changes.result()


def check_unrelated_revocations():
    with SecureCluster(shard_count=1, router_count=2) as cluster:
        cluster.create_user("app", ("readWrite", "app"), ("clusterAdmin", "admin"))
        root = cluster.log_in_as_root()
        root.app.create_collection("events")
        root.app.items.create_index("grade")
        root.app.items.insert_many(
            {"_id": key, "grade": key, "notes": "x" * 4000} for key in range(DOCUMENT_COUNT)
        )
        names = (f"other{number}" for number in itertools.count())

        def drop_other_user():
            name = next(names)
            root.admin.command("createUser", name, pwd="password", roles=[])
            root.admin.command("dropUser", name)

        client = cluster.log_in("app", router_index=1, retryReads=False, retryWrites=False)
        try:
            run_requests(client, drop_other_user)
        except (AssertionError, OperationFailure) as error:
            return f"{type(error).__name__}: {error}"[:400]
        return None


run_case(check_unrelated_revocations)
