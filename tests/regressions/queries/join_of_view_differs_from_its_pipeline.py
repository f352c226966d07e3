"""Q15, Q1: a join reads a view as if the view's pipeline preceded its own.

Trigger: the joined view has $sample, $rand or $$NOW. The control puts the same stages into the
join itself. MongoDB 7.0.34 gives the expected values in both forms.
"""

import datetime
import time

from harness import IS_CONTROL, Cluster, run_case

INPUT_COUNT = 200
ROW_COUNT = 3000


def select_source(database, view_name, stages):
    """Returns the collection and the pipeline with which a join reads `stages` of `rows`."""
    if IS_CONTROL:
        return "rows", stages
    database.command({"create": view_name, "viewOn": "rows", "pipeline": stages})
    return view_name, []


def count_joined_values(database, view_name, stages, path):
    source, pipeline = select_source(database, view_name, stages)
    lookup = {"$lookup": {"from": source, "pipeline": pipeline, "as": "joined"}}
    return len({row["joined"][0][path] for row in database.inputs.aggregate([lookup])})


def count_rows_of_complementary_views(database):
    """One row expires while the cursor is between the two unions."""
    lifetime_s = 4
    expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=lifetime_s)
    database.rows.update_many({}, {"$set": {"expiry": expiry + datetime.timedelta(days=1)}})
    database.rows.update_one({"_id": 0}, {"$set": {"expiry": expiry}})
    unions = []
    for view_name, operator in [("active", "$gt"), ("expired", "$lte")]:
        stages = [{"$match": {"$expr": {operator: ["$expiry", "$$NOW"]}}}]
        source, pipeline = select_source(database, view_name, stages)
        unions.append({"$unionWith": {"coll": source, "pipeline": pipeline}})
    cursor = database.absent.aggregate(unions, batchSize=10)
    time.sleep(lifetime_s + 1)
    return len(list(cursor))


def list_differences(database):
    database.inputs.insert_many({"_id": index} for index in range(INPUT_COUNT))
    database.rows.insert_many({"_id": index} for index in range(ROW_COUNT))
    differences = []
    sample_count = count_joined_values(database, "sample", [{"$sample": {"size": 1}}], "_id")
    if sample_count < INPUT_COUNT // 2:
        differences.append(
            f"{INPUT_COUNT} samples of {ROW_COUNT} rows have {sample_count} distinct values"
        )
    random_stages = [{"$limit": 1}, {"$set": {"random": {"$rand": {}}}}]
    random_count = count_joined_values(database, "random", random_stages, "random")
    if random_count != INPUT_COUNT:
        differences.append(f"{INPUT_COUNT} values of $rand have {random_count} distinct values")
    row_count = count_rows_of_complementary_views(database)
    if row_count != ROW_COUNT:
        differences.append(
            f"the active and the expired rows of {ROW_COUNT} are {row_count} together"
        )
    return differences


def check_joins():
    with Cluster(shard_count=2, router_count=1) as cluster:
        return "; ".join(list_differences(cluster.connect().test)) or None


if __name__ == "__main__":
    run_case(check_joins)
