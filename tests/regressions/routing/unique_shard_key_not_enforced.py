"""shardCollection with unique: true must enforce a unique shard key, or be refused.

The collection already has a unique partial index on the shard key's field.

Expected: shardCollection fails, or a second document with the same shard key fails with 11000.
Got: shardCollection succeeds, config.collections shows unique: true, and both documents are stored.
dropIndexes then removes the only index on the shard key.
--control omits partialFilterExpression.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import DuplicateKeyError, OperationFailure


def insert_duplicates():
    with Cluster(1, 1) as cluster:
        client = cluster.connect()
        collection = client.test.shipments
        options = {} if IS_CONTROL else {"partialFilterExpression": {"active": True}}
        collection.create_index("tracking", name="active_tracking", unique=True, **options)
        try:
            client.admin.command(
                "shardCollection", "test.shipments", key={"tracking": 1}, unique=True
            )
        except OperationFailure:
            return None
        collection.insert_one({"tracking": "A1"})
        try:
            collection.insert_one({"tracking": "A1"})
        except DuplicateKeyError:
            return None
        is_unique = client.config.collections.find_one({"_id": "test.shipments"})["unique"]
        return (
            f"config.collections has unique={is_unique}, but "
            f"{collection.count_documents({'tracking': 'A1'})} documents share a shard key"
        )


run_case(insert_duplicates)
