"""Single commands whose answers differ from those of MongoDB 7.0.34, and which the manual does not
list as differences.

Each case has MongoDB's recorded answer as `expected`; the script prints what it got. A case in
REFUSABLE_CASES also passes with any error. Arguments select cases by name. --control runs each
case's variant without the trigger, which must pass. `--reference PORT` runs the cases on a mongos,
to check the recorded answers.
"""

import sys
from functools import partial

from bson import DBRef
from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure

SORT_CLAUSES = {"$each": [], "$sort": 1}
SLICE_CLAUSES = {"$each": [1, 1], "$slice": -2}


def group_by_one_field_document(collection):
    """MongoDB groups an absent field with null if the `_id` document has one field. Got: an
    additional group with `_id: {}`.
    """
    collection.insert_many(
        [
            {"_id": 1, "hub": "north"},
            {"_id": 2, "hub": None},
            {"_id": 3, "hub": None} if IS_CONTROL else {"_id": 3},
        ]
    )
    actual = list(
        collection.aggregate(
            [{"$group": {"_id": {"hub": "$hub"}, "n": {"$sum": 1}}}, {"$sort": {"_id": 1}}]
        )
    )
    return actual, [{"_id": {"hub": None}, "n": 2}, {"_id": {"hub": "north"}, "n": 1}]


def delete_last_in_natural_order(collection):
    """findOneAndDelete must take the document that find returns first under the same sort. Got: the
    fourth.
    """
    collection.insert_many([{"_id": index} for index in range(10)])
    return collection.find_one_and_delete({}, sort=[("_id" if IS_CONTROL else "$natural", -1)]), {
        "_id": 9
    }


def sort_by_index_after_null(collection):
    """The index {deleted: 1, time: 1} gives the order of find({deleted: null}).sort({time: 1}).
    Got: code 292 for 110 MB.
    """
    deleted = False if IS_CONTROL else None
    collection.create_index([("deleted", 1), ("time", 1)])
    collection.insert_many(
        [{"deleted": deleted, "time": index, "text": "x" * 100000} for index in range(1100)]
    )
    return get_error_code(
        lambda: list(collection.find({"deleted": deleted}, allow_disk_use=False).sort("time"))
    ), None


def sort_by_index_after_empty_array(collection):
    """As sort_by_index_after_null, with one empty array in the field. Got: code 292."""
    collection.insert_one({"deleted": None if IS_CONTROL else []})
    collection.create_index([("deleted", 1), ("time", 1)])
    collection.insert_many([{"time": index, "text": "x" * 100000} for index in range(1100)])
    return get_error_code(
        lambda: list(collection.find({"deleted": None}, allow_disk_use=False).sort("time"))
    ), None


def delete_by_key_with_hint(collection):
    """The document is not in the hinted sparse index, so MongoDB deletes nothing. Got: it is
    deleted.
    """
    collection.insert_one({"_id": 1, "label": "a"})
    collection.create_index("expired", sparse=True)
    return collection.delete_one(
        {"label": "a"} if IS_CONTROL else {"_id": 1}, hint="expired_1"
    ).deleted_count, 0


def update_by_key_with_unknown_hint(collection):
    """MongoDB refuses a hint that names no index with code 2. Got: the update is applied."""
    collection.insert_one({"_id": 1, "label": "a"})
    return get_error_code(
        lambda: collection.update_one(
            {"label": "a"} if IS_CONTROL else {"_id": 1}, {"$set": {"b": 1}}, hint="absent"
        )
    ), 2


def upsert_by_parent_of_shard_key(collection):
    """Under the shard key {"_id.tenant": 1}, the equality on `_id` fixes the key. Got: code 61."""
    collection.database.client.admin.command(
        "shardCollection", collection.full_name, key={"_id.tenant": 1}
    )
    query = (
        {"_id.tenant": 1, "_id.number": 2} if IS_CONTROL else {"_id": {"tenant": 1, "number": 2}}
    )
    return get_error_code(
        lambda: collection.update_one(query, {"$set": {"b": 1}}, upsert=True)
    ), None


def upsert_by_in_of_one_value(collection):
    """MongoDB treats $in with one value as an equality on the shard key. Got: code 61."""
    collection.database.client.admin.command(
        "shardCollection", collection.full_name, key={"tenant": 1}
    )
    return get_error_code(
        lambda: collection.update_one(
            {"tenant": 1 if IS_CONTROL else {"$in": [1]}}, {"$set": {"b": 1}}, upsert=True
        )
    ), None


def upsert_by_implied_equality(collection):
    """MongoDB reduces each of these filters to an equality on the shard key. Got: code 61."""
    collection.database.client.admin.command(
        "shardCollection", collection.full_name, key={"tenant": 1}
    )
    filters = [{"tenant": {"$in": [1, 1.0]}}, {"tenant": {"$all": [2]}}, {"$or": [{"tenant": 3}]}]
    for tenant, query in enumerate(filters * 2):
        selected = {"tenant": tenant % 3 + 1} if IS_CONTROL else query
        get_error_code(partial(collection.update_one, selected, {"$inc": {"b": 1}}, upsert=True))
    documents = collection.find({}, {"_id": 0}, sort=[("tenant", 1)])
    return list(documents), [{"tenant": tenant, "b": 2} for tenant in (1, 2, 3)]


def index_on_reference_field(collection):
    """MongoDB indexes the `$id` of a DBRef. Got: code 67."""
    collection.insert_one({"owner": DBRef("users", 1)})
    return get_error_code(
        lambda: collection.create_index("owner" if IS_CONTROL else "owner.$id")
    ), None


def project_outside_limit(collection):
    """MongoDB projects only the documents that it returns. Got: code 2 from a document that the
    limit excludes.
    """
    collection.insert_many([{"_id": index, "count": index + IS_CONTROL} for index in range(3)])
    return get_error_code(
        lambda: list(
            collection.find({}, {"share": {"$divide": [4, "$count"]}}).sort("count", -1).limit(1)
        )
    ), None


def update_with_guarded_constant(collection):
    """The branch that $cond does not take is not evaluated in MongoDB's update pipelines. Got: code
    17124 from $size.
    """
    collection.insert_one({"_id": 1})
    update = [
        {"$set": {"item_count": {"$cond": [{"$isArray": "$$items"}, {"$size": "$$items"}, 0]}}}
    ]
    return get_error_code(
        lambda: collection.update_one({"_id": 1}, update, let={"items": [] if IS_CONTROL else None})
    ), None


def group_by_inclusion_style_key(collection):
    """MongoDB refuses the mistaken key {hub: 1} with code 17390. Got: all documents in
    one group.
    """
    collection.insert_many([{"hub": "north"}, {"hub": "south"}])
    code = get_error_code(
        lambda: collection.aggregate([{"$group": {"_id": {"hub": "$hub" if IS_CONTROL else 1}}}])
    )
    return code, None if IS_CONTROL else 17390


def order_zero_padded_fields(collection):
    """MongoDB adds the fields "09" and "10" in this order. Got: "10" before "09"."""
    names = ["9", "10"] if IS_CONTROL else ["09", "10"]
    collection.update_one({"_id": 1}, {"$inc": {f"hours.{name}": 1 for name in names}}, upsert=True)
    return list(collection.find_one()["hours"]), names


def convert_iso_8601_forms(collection):
    """These are ISO 8601, which the manual says that $toDate accepts. Got: the onError value for
    each.
    """
    collection.insert_one({"_id": 1})
    texts = (
        ["2024-01-15T10:00:00Z"]
        if IS_CONTROL
        else ["20240115T100000Z", "20240115", "2024-01", "2024-W03-1", "2024-015", "2024-01-15T10Z"]
    )
    types = [
        {"$type": {"$convert": {"input": text, "to": "date", "onError": None}}} for text in texts
    ]
    return next(collection.aggregate([{"$project": {"types": types}}]))["types"], ["date"] * len(
        texts
    )


def generate_distinct_timestamps(collection):
    """Every timestamp of $currentDate on one server is different. Got: one for each batch of an
    updateMany.
    """
    collection.insert_many([{"_id": index} for index in range(50)])
    for query in [{"_id": index} for index in range(50)] if IS_CONTROL else [{}]:
        collection.update_many(query, {"$currentDate": {"version": {"$type": "timestamp"}}})
    return len(collection.distinct("version")), 50


def distinct_below_size_limit(collection):
    """1,000,000 integers are a reply of 12 MB, below the documented 16 MiB. Got: code 292."""
    document_count = 100 if IS_CONTROL else 1000
    collection.insert_many(
        [
            {"_id": index, "codes": list(range(index * 1000, (index + 1) * 1000))}
            for index in range(document_count)
        ]
    )
    return get_error_code(lambda: collection.distinct("codes")), None


def count_identical_results(collection):
    """MongoDB counts each of these updates as a modification, and reports it to change streams.
    Got: nModified 0 and no event.
    """
    number = 1.0 if IS_CONTROL else float("inf")
    updates = [
        ({"a": [1 if IS_CONTROL else None, 1]}, {"$unset": {"a.0": 1}}, {"a.0": None}),
        ({"a": [2, 1] if IS_CONTROL else [1, 2]}, {"$push": {"a": SORT_CLAUSES}}, {"a": [1, 2]}),
        ({"a": [0, 0] if IS_CONTROL else [1, 1]}, {"$push": {"a": SLICE_CLAUSES}}, {"a": [1, 1]}),
        ({"a": number - number}, {"$inc": {"a": 1}}, {"a": number - number + 1}),
    ]
    collection.insert_many({"_id": index, **update[0]} for index, update in enumerate(updates))
    actual = []
    with collection.watch([{"$match": {"operationType": "update"}}]) as stream:
        for index, (_, update, _) in enumerate(updates):
            is_modified = collection.update_one({"_id": index}, update).modified_count == 1
            actual.append(is_modified and stream.next()["updateDescription"]["updatedFields"])
    return repr(actual), repr([fields for _, _, fields in updates])


def count_identical_replacements(collection):
    """MongoDB counts a replacement that does not begin with `_id`, unless it is empty. Got:
    nModified 0.
    """
    collection.insert_many([{"_id": 1, "a": 1}, {"_id": 2}])
    replacements = [(1, {"_id": 1, "a": 1}), (2, {}), (1, {"a": 2 if IS_CONTROL else 1})]
    return [
        collection.replace_one({"_id": key}, replacement).modified_count
        for key, replacement in replacements
    ], [0, 0, 1]


def project_before_skip(collection):
    """MongoDB skips first. Got: code 2 from the document that is skipped."""
    collection.insert_many([{"_id": index, "count": index + IS_CONTROL} for index in range(3)])
    stages = [{"$sort": {"_id": 1}}, {"$project": {"share": {"$divide": [4, "$count"]}}}]
    return get_error_code(lambda: list(collection.aggregate([*stages, {"$skip": 1}]))), None


def push_sorts_equal_elements(collection):
    """MongoDB's sort reorders equal elements in an array of more than 16. Got: their old order."""
    scans = [{"hour": index % 3, "id": index} for index in range(6 if IS_CONTROL else 20)]
    collection.insert_one({"_id": 1, "scans": scans[:-1]})
    collection.update_one({}, {"$push": {"scans": {"$each": scans[-1:], "$sort": {"hour": 1}}}})
    expected = [18, 3, 15, 6, 12, 9, 0, 10, 19, 16, 13, 7, 4, 1, 11, 8, 14, 5, 17, 2]
    actual = [scan["id"] for scan in collection.find_one()["scans"]]
    return actual, [0, 3, 1, 4, 2, 5] if IS_CONTROL else expected


def get_error_code(operation):
    try:
        operation()
    except OperationFailure as error:
        return error.code
    return None


CASES = [
    group_by_one_field_document,
    delete_last_in_natural_order,
    sort_by_index_after_null,
    sort_by_index_after_empty_array,
    delete_by_key_with_hint,
    update_by_key_with_unknown_hint,
    upsert_by_parent_of_shard_key,
    upsert_by_in_of_one_value,
    upsert_by_implied_equality,
    index_on_reference_field,
    project_outside_limit,
    order_zero_padded_fields,
    convert_iso_8601_forms,
    generate_distinct_timestamps,
    distinct_below_size_limit,
    update_with_guarded_constant,
    group_by_inclusion_style_key,
    count_identical_results,
    count_identical_replacements,
    project_before_skip,
    push_sorts_equal_elements,
]
REFUSABLE_CASES = [delete_last_in_natural_order, delete_by_key_with_hint]


def run_cases(client):
    failed_names = []
    for case in [case for case in CASES if case.__name__ in sys.argv] or CASES:
        try:
            actual, expected = case(client.differences[case.__name__])
        except OperationFailure:
            if case in REFUSABLE_CASES:
                continue
            raise
        finally:
            client.differences.drop_collection(case.__name__)
        if actual != expected:
            print(f"{case.__name__}: expected {expected}, got {actual}")
            failed_names.append(case.__name__)
    return f"{len(failed_names)} cases differ" if failed_names else None


def check_cases():
    if "--reference" in sys.argv:
        return run_cases(MongoClient("127.0.0.1", int(sys.argv[sys.argv.index("--reference") + 1])))
    with Cluster(shard_count=2, router_count=1) as cluster:
        return run_cases(cluster.connect())


run_case(check_cases)
