"""Every statement of one bulk write that a shard receives together gets the same value from $rand.

Expected (MongoDB 7.0): 1,000 updateOne statements with {$set: {bucket: {$rand: {}}}} store 1,000
different values.
Got: a few different values, one for each request to a shard.
--control sends each statement as its own command.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo import UpdateOne

DOCUMENT_COUNT = 1000


def check_random_values():
    with Cluster(shard_count=1, router_count=1) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.insert_many([{"_id": index} for index in range(DOCUMENT_COUNT)])
        statements = [
            UpdateOne({"_id": index}, [{"$set": {"bucket": {"$rand": {}}}}])
            for index in range(DOCUMENT_COUNT)
        ]
        for batch in [[statement] for statement in statements] if IS_CONTROL else [statements]:
            parcels.bulk_write(batch)
        value_count = len(parcels.distinct("bucket"))
        return (
            None
            if value_count == DOCUMENT_COUNT
            else f"{DOCUMENT_COUNT} documents got {value_count} different values of $rand"
        )


run_case(check_random_values)
