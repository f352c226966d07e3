"""L10: no pipeline nests its documents, or its stages, deeply enough to overflow a stack.

Triggers: each kind of stage that nests one document in another is repeated, and must fail with code
15. Views that multiply the limits on stages and nested pipelines must fail with code 232. The same
stages must accept a stored document of the maximum depth. The control runs only that part.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure, PyMongoError

OUTPUT_PATH = ".".join("a" * 170)
NESTING_STAGES = {
    "$group": {"$group": {"_id": None, "a": {"$push": "$$ROOT"}}},
    "$bucketAuto": {
        "$bucketAuto": {"groupBy": {"$literal": 1}, "buckets": 1, "output": {"a": {"$push": "$a"}}}
    },
    "$facet": {"$facet": {"a": [{"$skip": 0}]}},
    "$setWindowFields": {"$setWindowFields": {"output": {"a": {"$push": "$a"}}}},
}


def make_lookup(output_path):
    pipeline = [{"$documents": [{}]}, {"$group": {"_id": "$$nested"}}]
    return {"$lookup": {"let": {"nested": "$a"}, "pipeline": pipeline, "as": output_path}}


def run_pipeline(collection, stages):
    """Returns the error's code or text, or None."""
    try:
        pipeline = [*stages, {"$sort": {"a": 1}}, {"$count": "count"}]
        list(collection.aggregate(pipeline, maxTimeMS=20_000))
    except OperationFailure as error:
        return error.code
    except PyMongoError as error:
        return str(error)[:60]
    return None


def create_nested_views(database):
    source = "items"
    for index in range(4):
        pipeline = []
        for level in range(18):
            union = {"$unionWith": {"coll": "items" if level else source, "pipeline": pipeline}}
            pipeline = [union] + [{"$facet": {"a": []}}] * 400
        source = f"view{index}"
        database.command("create", source, viewOn="items", pipeline=pipeline)
    return database[source]


def check_nested_results():
    with Cluster(shard_count=1, router_count=1) as cluster:
        database = cluster.connect(retryReads=False, serverSelectionTimeoutMS=5000).test
        database.items.insert_one({"_id": 1, "a": 1})
        database.deep.update_one({}, {"$set": {".".join("a" * 179): 1}}, upsert=True)
        checks = [
            (f"one {name}", database.deep, [stage], None)
            for name, stage in {**NESTING_STAGES, "$lookup": make_lookup("b")}.items()
        ]
        if not IS_CONTROL:
            checks += [
                (name, database.items, [stage] * 300, 15) for name, stage in NESTING_STAGES.items()
            ]
            checks.append(("views", create_nested_views(database), [], 232))
            checks.append(("$lookup", database.items, [make_lookup(OUTPUT_PATH)] * 900, 15))
        return "; ".join(
            f"{name}: {result}, expected {expected_code}"
            for name, collection, stages, expected_code in checks
            if (result := run_pipeline(collection, stages)) != expected_code
        )


run_case(check_nested_results)
