"""A transaction takes a unique key that another operation has released since its snapshot, and
then reads two documents with that key. docs/transactions.md promises code 112.
--control releases the key before the snapshot.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

WRITE_CONFLICT = 112


def check_unique_key():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        parcels.create_index("slot", unique=True)
        parcels.insert_one({"_id": 1, "slot": "A"})
        if IS_CONTROL:
            parcels.update_one({"_id": 1}, {"$set": {"slot": "B"}})
        with client.start_session() as session:
            session.start_transaction()
            parcels.find_one({"_id": 0}, session=session)
            parcels.update_one({"_id": 1}, {"$set": {"slot": "B"}})
            try:
                parcels.insert_one({"_id": 2, "slot": "A"}, session=session)
            except OperationFailure as error:
                return None if error.code == WRITE_CONFLICT and not IS_CONTROL else str(error)
            holders = list(parcels.find({"slot": "A"}, session=session))
            return f"one unique key has the documents {holders}" if len(holders) != 1 else None


run_case(check_unique_key)
