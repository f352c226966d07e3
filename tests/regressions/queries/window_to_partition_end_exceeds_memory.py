"""Q1: $setWindowFields needs about 15 bytes for each document of a partition and 13 for each
number, and a result costs the same for any size of window (docs/queries.md, "Window functions").

Trigger: a window with a moving lower bound that holds many documents, here the remaining total
["current", "unbounded"] of four numbers. By the manual, the partition takes 17 of 100 MiB. The
control computes the running totals ["unbounded", "current"]. MongoDB 7.0.34 answers both.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 260_000
FIELDS = ["price", "tax", "weight", "volume"]


def get_totals(database):
    database.orders.insert_many(
        {"_id": index, **dict.fromkeys(FIELDS, 0.5)} for index in range(DOCUMENT_COUNT)
    )
    window = {"documents": ["unbounded", "current"] if IS_CONTROL else ["current", "unbounded"]}
    outputs = {field: {"$sum": f"${field}", "window": window} for field in FIELDS}
    stages = [
        {"$setWindowFields": {"sortBy": {"_id": 1}, "output": outputs}},
        {"$group": {"_id": None, **{field: {"$max": f"${field}"} for field in FIELDS}}},
    ]
    return list(database.orders.aggregate(stages))


def check_window():
    expected = [{"_id": None, **dict.fromkeys(FIELDS, DOCUMENT_COUNT / 2)}]
    with Cluster(shard_count=1, router_count=1) as cluster:
        try:
            actual = get_totals(cluster.connect().test)
        except OperationFailure as error:
            return f"code {error.code}: {error.details['errmsg']}"
    return None if actual == expected else f"expected {expected}, got {actual}"


if __name__ == "__main__":
    run_case(check_window)
