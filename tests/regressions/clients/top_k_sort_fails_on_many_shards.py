"""A sort with a limit fails with code 292 although its result is a fraction of the memory limit;
the threshold falls with the shard count.

The router keeps up to twice the limit for each shard, and compares the sum with query_memory_bytes
(100 MiB).
Expected (MongoDB 7.0): find().sort({rank: 1}).limit(5000) returns 5,000 documents of 2 KB, which
are 10 MB.
Got, on 6 shards: code 292, "Sort exceeded memory limit ...; add an index or a limit".
--control stores the same documents on one of the shards.
"""

import random

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 72000
LIMIT = 5000


def check_top_k():
    with Cluster(shard_count=6, router_count=1) as cluster:
        client = cluster.connect()
        if not IS_CONTROL:
            client.admin.command("shardCollection", "tracking.parcels", key={"_id": "hashed"})
        ranks = random.Random(1).sample(range(DOCUMENT_COUNT), DOCUMENT_COUNT)
        parcels = client.tracking.parcels
        parcels.insert_many(
            [{"_id": index, "rank": rank, "text": "x" * 2000} for index, rank in enumerate(ranks)],
            ordered=False,
        )
        try:
            actual = [
                parcel["rank"]
                for parcel in parcels.find(allow_disk_use=False).sort("rank").limit(LIMIT)
            ]
        except OperationFailure as error:
            return (
                f"a sort with limit={LIMIT} of 2 KB documents failed with code {error.code}: "
                f"{error.details['errmsg']}"
            )
        return None if actual == list(range(LIMIT)) else "the result differs"


run_case(check_top_k)
