"""Q1: $group with $mergeObjects gives MongoDB's result, so a small pipeline ends within its
maxTimeMS.

Trigger: the merged documents have many different field names, and the router runs the $group, as
it does after a $sort. The control builds the same document with $push and $arrayToObject.
MongoDB 7.0.34 answers both in less than a second.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import ExecutionTimeout

DOCUMENT_COUNT = 60_000
MAX_TIME_MS = 45_000
PAIR = {"k": "$sku", "v": "$price"}


def get_prices(database):
    """Returns one document of 1 MB, with the latest price of each article."""
    database.prices.insert_many(
        {"_id": index, "sku": f"sku{index}", "price": index} for index in range(DOCUMENT_COUNT)
    )
    if IS_CONTROL:
        stages = [
            {"$group": {"_id": None, "pairs": {"$push": PAIR}}},
            {"$project": {"prices": {"$arrayToObject": "$pairs"}}},
        ]
    else:
        stages = [
            {"$group": {"_id": None, "prices": {"$mergeObjects": {"$arrayToObject": [[PAIR]]}}}}
        ]
    start_time = time.monotonic()
    (result,) = database.prices.aggregate([{"$sort": {"_id": 1}}, *stages], maxTimeMS=MAX_TIME_MS)
    print(f"the pipeline took {time.monotonic() - start_time:.2f} s")
    return result["prices"]


def check_accumulator():
    with Cluster(shard_count=1, router_count=1) as cluster:
        try:
            prices = get_prices(cluster.connect().test)
        except ExecutionTimeout:
            return f"$mergeObjects of {DOCUMENT_COUNT} fields did not end within {MAX_TIME_MS} ms"
    expected = {f"sku{index}": index for index in range(DOCUMENT_COUNT)}
    return None if prices == expected else f"the result has {len(prices)} fields, or wrong values"


if __name__ == "__main__":
    run_case(check_accumulator)
