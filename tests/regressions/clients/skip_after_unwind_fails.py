"""An expression fails on an element that $skip discards, although the order is defined (Q1).

The pipeline selects one document by `_id` and pages through its array.
Expected, as in MongoDB 7.0: the second element. Got: code 2 for the first one.
--control adds a $sort, after which the router evaluates the expression.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.insert_one({"_id": 1, "counts": [0, 2]})
        stages = [
            {"$match": {"_id": 1}},
            *([{"$sort": {"_id": 1}}] if IS_CONTROL else []),
            {"$unwind": "$counts"},
            {"$project": {"share": {"$divide": [4, "$counts"]}}},
            {"$skip": 1},
        ]
        try:
            documents = list(parcels.aggregate(stages))
        except OperationFailure as error:
            return f"the aggregation failed with code {error.code}: {error.details['errmsg']}"
        return documents != [{"_id": 1, "share": 2}] and f"the result is {documents}"


run_case(case)
