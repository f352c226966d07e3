"""Q1: listed stages give MongoDB 7.0's results, except for the listed differences and limits.

Each case has the answer of MongoDB 7.0.34. The control uses the nearest form without the trigger.
"""

import struct

from bson.raw_bson import RawBSONDocument
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def merge_with_repeated_variable(database):
    """Trigger: whenMatched names a value of 1 MB in 20 expressions."""
    database.readings.insert_one({"_id": 1, "values": [0.5] * 70_000})
    database.summaries.insert_one({"_id": 1})
    fields = {
        f"first_{index}": {"$arrayElemAt": ["$$new.values", index]}
        for index in range(2 if IS_CONTROL else 20)
    }
    database.readings.aggregate(
        [{"$merge": {"into": "summaries", "whenMatched": [{"$set": fields}]}}]
    )
    return database.summaries.find_one()["first_1"]


def join_with_guarded_variable(database):
    """Trigger: a $switch guards an operator against a variable of $lookup with another type."""
    database.orders.insert_many(
        [{"_id": 1, "items": [1, 2]}, {"_id": 2, "items": [] if IS_CONTROL else "none"}]
    )
    database.rates.insert_one({"_id": 1})
    size = {
        "$switch": {
            "branches": [{"case": {"$isArray": "$$items"}, "then": {"$size": "$$items"}}],
            "default": 0,
        }
    }
    lookup = {
        "from": "rates",
        "let": {"items": "$items"},
        "pipeline": [{"$set": {"size": size}}],
        "as": "rates",
    }
    return [order["rates"][0]["size"] for order in database.orders.aggregate([{"$lookup": lookup}])]


def merge_results_that_release_their_key(database):
    """Trigger: three results have one new value of `on`, and whenMatched changes that value."""
    database.tickets.create_index("code", unique=True)
    database.scans.insert_many(
        {"_id": index, "code": "A"} for index in range(2 if IS_CONTROL else 3)
    )
    merge = {"into": "tickets", "on": "code", "whenMatched": [{"$set": {"code": "$_id"}}]}
    database.scans.aggregate([{"$unset": "_id"}, {"$merge": merge}])
    return database.tickets.count_documents({})


def explain_output(database):
    """Trigger: explain of a pipeline that ends with $out."""
    database.orders.insert_one({})
    command = {
        "aggregate": "orders",
        "pipeline": [] if IS_CONTROL else [{"$out": "copy"}],
        "cursor": {},
    }
    return database.command("explain", command, verbosity="queryPlanner")["ok"]


def sort_by_shard_key_with_undefined(database):
    """Trigger: the shard key of a document is `undefined`, which sorts before null."""
    if not IS_CONTROL and database.command("hello").get("msg") == "isdbgrid":
        database.client.admin.command(
            {"shardCollection": f"{database.name}.parts", "key": {"key": 1}}
        )
    fields = b"\x10_id\x00" + struct.pack("<i", 2) + b"\x06key\x00\x00"
    database.parts.insert_many(
        [{"_id": 1, "key": None}, RawBSONDocument(struct.pack("<i", len(fields) + 4) + fields)]
    )
    return [
        part["_id"] for part in database.parts.find({}, {"_id": 1}, sort=[("key", 1), ("_id", 1)])
    ]


CASES = [
    (merge_with_repeated_variable, 0.5),
    (join_with_guarded_variable, [2, 0]),
    (merge_results_that_release_their_key, 1 if IS_CONTROL else 2),
    (explain_output, 1),
    (sort_by_shard_key_with_undefined, [2, 1]),
]


def list_differences(client):
    differences = []
    for get_answer, expected in CASES:
        try:
            actual = get_answer(client[get_answer.__name__])
        except OperationFailure as error:
            actual = f"code {error.code}"
        if actual != expected:
            differences.append(f"{get_answer.__name__}: expected {expected}, got {actual}")
    return differences


def check_answers():
    with Cluster(shard_count=2, router_count=1) as cluster:
        return "\n  ".join(list_differences(cluster.connect())) or None


if __name__ == "__main__":
    run_case(check_answers)
