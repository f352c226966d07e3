"""Promises U1 and X5: a transaction fails with code 251 only for the causes in
docs/transactions.md.

Trigger: between a transaction's last statement and its commit, an administrator drops a user of
another database through another router. The control creates a user instead.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

TRANSACTION_COUNT = 10


def commit_transactions():
    with SecureCluster(shard_count=1) as cluster:
        cluster.create_user("app", ("readWrite", "tracking"))
        root = cluster.log_in_as_root()
        for number in range(TRANSACTION_COUNT):
            cluster.create_user(f"reporter{number}", ("read", "billing"))
        client = cluster.log_in("app", router_index=1)
        client.tracking.parcels.insert_one({})
        errors = []
        for number in range(TRANSACTION_COUNT):
            with client.start_session() as session:
                session.start_transaction()
                client.tracking.parcels.insert_one({"_id": number}, session=session)
                if IS_CONTROL:
                    root.admin.command("createUser", f"new{number}", pwd="password", roles=[])
                else:
                    root.admin.command("dropUser", f"reporter{number}")
                try:
                    session.commit_transaction()
                except OperationFailure as error:
                    errors.append(f"code={error.code} {error.details['errmsg']}")
        return errors and f"{len(errors)} of {TRANSACTION_COUNT} commits failed: {errors[0]}"


run_case(commit_transactions)
