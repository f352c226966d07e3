"""In a transaction, an ordered batch frees a value of a unique global index on one shard, and its
next statement takes that value on another shard. No other client runs.

Expected: the batch commits, as it does outside a transaction. A batch that inserts one value twice
fails with code 11000 at its second statement.
Got: code 11000 for the valid batch, because the shards run their statements side by side.
--control sends each statement as a command of its own.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo import InsertOne, UpdateOne
from pymongo.errors import BulkWriteError, PyMongoError

PRECEDING_COUNT, ATTEMPT_COUNT, SECOND_SHARD_KEY = 20, 10, 1000


def run_batch(parcels, statements):
    """Returns None, or the failed statement's index and code. Repeats a transient error."""
    batches = [[statement] for statement in statements] if IS_CONTROL else [statements]
    for _ in range(ATTEMPT_COUNT):
        first_index = 0
        try:
            with parcels.database.client.start_session() as session, session.start_transaction():
                for batch in batches:
                    parcels.bulk_write(batch, session=session)
                    first_index += len(batch)
            return None
        except BulkWriteError as error:
            failure = error.details["writeErrors"][0]
            return first_index + failure["index"], failure["code"]
        except PyMongoError as error:
            if not error.has_error_label("TransientTransactionError"):
                raise
    return f"a transient error in all {ATTEMPT_COUNT} attempts"


def check_batches():
    with Cluster(balancer_enabled="false") as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        client.admin.command("split", parcels.full_name, middle={"_id": SECOND_SHARD_KEY})
        for key, shard in ((0, "shard0"), (SECOND_SHARD_KEY, "shard1")):
            client.admin.command("moveChunk", parcels.full_name, find={"_id": key}, to=shard)
        keys = range(PRECEDING_COUNT + 1)
        parcels.insert_many({"_id": key, "code": key} for key in [*keys, SECOND_SHARD_KEY])
        parcels.create_index("code", unique=True, **{"global": True})

        handover = [UpdateOne({"_id": key}, {"$set": {"code": -1 - key}}) for key in keys]
        handover.append(UpdateOne({"_id": SECOND_SHARD_KEY}, {"$set": {"code": keys[-1]}}))
        pair = [InsertOne({"_id": key, "code": "pair"}) for key in (-1, SECOND_SHARD_KEY + 1)]
        late_pair = [InsertOne({"_id": 100 + key, "code": f"new {key}"}) for key in keys]
        late_pair.append(InsertOne({"_id": SECOND_SHARD_KEY + 2, "code": f"new {keys[-1]}"}))
        cases = {
            "the handover": (handover, None),
            "the duplicate pair": (pair, (1, 11000)),
            "the duplicate after other inserts": (late_pair, (len(keys), 11000)),
        }
        return "; ".join(
            f"{name} gives {result}, expected {expected}"
            for name, (statements, expected) in cases.items()
            if (result := run_batch(parcels, statements)) != expected
        )


run_case(check_batches)
