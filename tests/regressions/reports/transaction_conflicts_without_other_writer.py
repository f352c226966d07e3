"""U1, and docs/transactions.md "Errors": code 112 means that another operation has written the
document or the unique key since the snapshot, or that another transaction holds it.

Trigger: the only client deletes a document, waits for the acknowledgement, and then inserts its
value of a global unique index in a transaction. With a unique index, MongoDB 7.0.34 commits all of
these transactions. The control inserts a value that no document has had.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

TRANSACTION_COUNT = 400


def count_conflicts(collection):
    conflict_count = 0
    with collection.database.client.start_session() as session:
        for number in range(TRANSACTION_COUNT):
            collection.insert_one({"_id": -number - 1, "reference": number}, session=session)
            collection.delete_one({"_id": -number - 1}, session=session)
            reference = number + TRANSACTION_COUNT if IS_CONTROL else number
            try:
                with session.start_transaction():
                    collection.find_one({"_id": number}, session=session)
                    time.sleep(0.02)
                    collection.insert_one({"_id": number, "reference": reference}, session=session)
            except OperationFailure as error:
                if error.code != 112:
                    raise
                conflict_count += 1
    return conflict_count


def check_transactions():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "test.shipments", key={"_id": "hashed"})
        client.test.shipments.create_index("reference", unique=True, **{"global": True})
        conflict_count = count_conflicts(client.test.shipments)
    if conflict_count > 0:
        return (
            f"{conflict_count} of {TRANSACTION_COUNT} transactions of the only client "
            f"failed with code 112"
        )
    return None


if __name__ == "__main__":
    run_case(check_transactions)
