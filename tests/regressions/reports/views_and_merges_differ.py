"""Q1, Q5, Q10, Q15, X1, W7: further rules of a plain statement hold for views and for $merge.

The control has only the cases that release 0.3.0 answers correctly.
"""

import time

from bson import Int64
from recorded_answers import CASE_INSENSITIVE, check_answers

INPUT_COUNT = 50
RANDOM_STAGES = [{"$set": {"random": {"$rand": {}}}}]


def count_random_values(lookup, path):
    def count_values(database):
        database.inputs.insert_many({"row": 1} for _ in range(INPUT_COUNT))
        database.rows.insert_one({"_id": 1})
        database.create_collection("random", viewOn="rows", pipeline=RANDOM_STAGES)
        pipeline = [{"$lookup": {**lookup, "as": "joined"}}, {"$group": {"_id": path}}]
        return len(list(database.inputs.aggregate(pipeline)))

    return count_values


def count_times_in_joining_view(database):
    database.inputs.insert_many({"row": 1} for _ in range(9000))
    database.rows.insert_one({"_id": 1})
    database.create_collection("timed", viewOn="rows", pipeline=[{"$set": {"time": "$$NOW"}}])
    lookup = {"from": "timed", "localField": "row", "foreignField": "_id", "as": "joined"}
    database.create_collection("joining", viewOn="inputs", pipeline=[{"$lookup": lookup}])
    return len({row["joined"][0]["time"] for row in database.joining.find()})


def join_equal_rows_in_two_subqueries(database):
    """A null and a string are queried separately, and both match each row."""
    database.rows.insert_many({"codes": ["a", None]} for _ in range(2))
    database.create_collection("codes", viewOn="rows", pipeline=[{"$unset": "_id"}])
    database.inputs.insert_one({"codes": ["a", None]})
    lookup = {"from": "codes", "localField": "codes", "foreignField": "codes", "as": "joined"}
    return len(database.inputs.aggregate([{"$lookup": lookup}]).next()["joined"])


def hint_hidden_index_without_entries(database):
    database.client.admin.command(
        "shardCollection", database.rows.full_name, key={"depot": 1, "day": 1}
    )
    database.rows.create_index("depot", name="prefix", hidden=True)
    return list(database.rows.find().hint("prefix"))


def continue_after_drop_of_hinted_global_index(database):
    database.client.admin.command("shardCollection", database.rows.full_name, key={"_id": 1})
    database.rows.insert_many({"claim": number} for number in range(500))
    database.rows.create_index("claim", name="sparse", sparse=True, **{"global": True})
    cursor = database.rows.find(batch_size=2).hint("sparse")
    cursor.next()
    database.rows.drop_index("sparse")
    return len(list(cursor))


def merge_by_collated_shard_key(database):
    database.client.admin.command("shardCollection", database.balances.full_name, key={"code": 1})
    database.balances.insert_one({"_id": 1, "code": "Xk7", "amount": 100})
    database.payments.insert_one({"_id": 1, "code": "xK7", "amount": 5})
    merge = {"into": "balances", "whenNotMatched": "discard"}
    database.payments.aggregate([{"$merge": merge}], collation=CASE_INSENSITIVE)
    return database.balances.find_one()["amount"]


def merge_by_collated_unique_index(database):
    database.balances.create_index("code", unique=True, collation=CASE_INSENSITIVE)
    database.balances.insert_one({"code": "Xk7", "amount": 100})
    database.payments.insert_one({"code": "xK7", "amount": 5})
    pipeline = [{"$unset": "_id"}, {"$merge": {"into": "balances", "on": "code"}}]
    database.payments.aggregate(pipeline, collation=CASE_INSENSITIVE)
    return [balance["amount"] for balance in database.balances.find()]


def read_twice_in_snapshot(is_created_first, change):
    def count_twice(database):
        database.rows.insert_many({"_id": number} for number in range(3))
        if is_created_first:
            database.create_collection("late", viewOn="rows", pipeline=[])
        with database.client.start_session(snapshot=True) as session:
            database.rows.find_one(session=session)
            first_count = len(list(database.late.find(session=session)))
            database.command(change, "late", viewOn="rows", pipeline=[{"$limit": 1}])
            return first_count, len(list(database.late.find(session=session)))

    return count_twice


def insert_into_view(transaction_number):
    def insert_twice(database):
        with database.client.start_session() as session:
            command = {"insert": "parcels", "documents": [{"_id": 1}]}
            database.command({**command, "txnNumber": Int64(1000)}, session=session)
            database.parcels.drop()
            database.create_collection("parcels", viewOn="rows", pipeline=[])
            # The view's shard inherits the session's mark meanwhile.
            time.sleep(2)
            database.command({**command, "txnNumber": Int64(transaction_number)}, session=session)

    return insert_twice


def look_up_under_default_collation(new_code):
    def get_version(database):
        parcels = database.create_collection("parcels", collation=CASE_INSENSITIVE)
        database.client.admin.command(
            "shardCollection", parcels.full_name, key={"code": 1}, collation={"locale": "simple"}
        )
        parcels.insert_one({"_id": "A", "code": "X"})
        with parcels.watch() as stream:
            token = stream.resume_token
        parcels.update_many({}, {"$set": {"version": 1}})
        parcels.delete_many({})
        parcels.insert_one({"_id": "a", "code": new_code, "version": 2})
        with parcels.watch(resume_after=token, full_document="updateLookup") as stream:
            return (stream.next()["fullDocument"] or {}).get("version")

    return get_version


NESTED_LOOKUP = {"from": "rows", "pipeline": [{"$unionWith": "random"}]}
EQUALITY_LOOKUP = {"from": "random", "localField": "row", "foreignField": "_id"}
CONTROL_CASES = [
    ("$merge on a unique index with a collation", merge_by_collated_unique_index, [5]),
    ("a snapshot after collMod of a view", read_twice_in_snapshot(True, "collMod"), (3, 1)),
    ("a snapshot after a view's creation", read_twice_in_snapshot(False, "create"), (0, 1)),
    ("updateLookup with another shard key", look_up_under_default_collation("x"), None),
]
check_answers(
    [
        *CONTROL_CASES,
        ("$rand by equality", count_random_values(EQUALITY_LOOKUP, "$joined.random"), INPUT_COUNT),
        ("nested $rand", count_random_values(NESTED_LOOKUP, "$joined.random"), INPUT_COUNT),
        ("$$NOW of a view that a view joins", count_times_in_joining_view, 1),
        ("equal rows in two subqueries", join_equal_rows_in_two_subqueries, 2),
        ("the hint of a hidden index", hint_hidden_index_without_entries, "error 2"),
        ("a dropped hinted index", continue_after_drop_of_hinted_global_index, "error 175"),
        ("$merge by a shard key", merge_by_collated_shard_key, 100),
        ("updateLookup with the same shard key", look_up_under_default_collation("X"), 2),
        ("a late retry that meets a view", insert_into_view(1000), "error 175"),
        ("a new write that meets a view", insert_into_view(1001), "error 166"),
    ],
    CONTROL_CASES,
)
