"""Q1, U1: listed stages give MongoDB's results, except for the listed differences.

Each case names its trigger. The control runs the nearest commands without it. Listing a case in
docs/queries.md also keeps the promise; remove it from this script then.
"""

import time

from recorded_answers import check_answers

INFINITY = float("inf")


def compute_window(documents, sort_field, function):
    def list_values(database):
        database.scans.insert_many(
            [{"_id": index, **document} for index, document in enumerate(documents)]
        )
        stage = {"$setWindowFields": {"sortBy": {sort_field: 1}, "output": {"result": function}}}
        return sorted((scan["result"] for scan in database.scans.aggregate([stage])), key=str)

    return list_values


def merge_document(document):
    def list_fields(database):
        database.source.insert_one({})
        database.source.aggregate([{"$replaceWith": {"$literal": document}}, {"$merge": "target"}])
        return list(database.target.find_one().items())

    return list_fields


def copy_collection(stage_name, is_snapshot):
    def list_copies(database):
        database.source.insert_one({"_id": 1})
        database.create_collection("target")
        # MongoDB's snapshot time can precede a write that has just been acknowledged.
        time.sleep(1)
        with database.client.start_session(snapshot=is_snapshot) as session:
            database.source.aggregate([{stage_name: "target"}], session=session)
        return list(database.target.find())

    return list_copies


def count_in_union(first_stage):
    def get_count(database):
        database.source.insert_one({})
        union = {"$unionWith": {"coll": "source", "pipeline": [first_stage]}}
        return len(list(database.source.aggregate([union])))

    return get_count


DEVIATION = {"$stdDevSamp": "$kg", "window": {"documents": [-1, 1]}}

check_answers(
    [
        (
            "$rank of null and a missing field",
            compute_window([{"kg": None}, {}], "kg", {"$rank": {}}),
            [1, 2],
        ),
        (
            "$stdDevSamp of an infinity",
            compute_window([{"kg": 1}, {"kg": INFINITY}], "_id", DEVIATION),
            [None, None],
        ),
        (
            "$merge inserts a name with a dot",
            merge_document({"_id": 1, "size.kg": 2}),
            [("_id", 1), ("size", {"kg": 2})],
        ),
        (
            "$merge inserts fields by name",
            merge_document({"_id": 1, "b": 1, "a": 1}),
            [("_id", 1), ("a", 1), ("b", 1)],
        ),
        ("$out in a snapshot session", copy_collection("$out", True), [{"_id": 1}]),
        ("$merge in a snapshot session", copy_collection("$merge", True), [{"_id": 1}]),
        ("$collStats in $unionWith", count_in_union({"$collStats": {"count": {}}}), 2),
    ],
    [
        (
            "$rank of two nulls",
            compute_window([{"kg": None}, {"kg": None}], "kg", {"$rank": {}}),
            [1, 1],
        ),
        (
            "$stdDevSamp of numbers",
            compute_window([{"kg": 1}, {"kg": 1}], "_id", DEVIATION),
            [0, 0],
        ),
        (
            "$merge of ordered fields",
            merge_document({"_id": 1, "a": 1, "b": 1}),
            [("_id", 1), ("a", 1), ("b", 1)],
        ),
        ("$out in a plain session", copy_collection("$out", False), [{"_id": 1}]),
        ("$match in $unionWith", count_in_union({"$match": {}}), 2),
    ],
)
