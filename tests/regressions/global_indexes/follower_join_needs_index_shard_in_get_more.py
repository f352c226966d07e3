"""G7: an aggregation with read preference secondary joins on a globally indexed field, while a
shard that has entries but none of the documents is down.

Expected: the query does without the index, in every batch.
Got: the first batch does, and getMore fails with code 262.
--control reads all results in the first batch.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo import ReadPreference
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 300
PIPELINE = [
    {
        "$lookup": {
            "from": "parcels",
            "localField": "reference",
            "foreignField": "reference",
            "as": "joined",
        }
    }
]


def check_join():
    with Cluster(router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": 1})
        owner = client.config.chunks.find_one()["shard"]
        parcels = client.ravelo.parcels.with_options(read_preference=ReadPreference.SECONDARY)
        parcels.create_index("reference", **{"global": True})
        parcels.insert_many({"_id": key, "reference": key} for key in range(DOCUMENT_COUNT))
        time.sleep(1)
        for node in cluster.wait_for_members("shard1" if owner == "shard0" else "shard0"):
            cluster.kill_node(node)
        result_count = 0
        try:
            options = {"batchSize": DOCUMENT_COUNT + 1} if IS_CONTROL else {}
            for document in parcels.aggregate(PIPELINE, **options):
                result_count += len(document["joined"])
        except OperationFailure as error:
            return (
                f"code {error.code} after {result_count} results: {error.details['errmsg'][:200]}"
            )
        return f"{result_count} results" if result_count != DOCUMENT_COUNT else None


run_case(check_join)
