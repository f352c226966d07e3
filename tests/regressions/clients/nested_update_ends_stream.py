"""Many small changes within a large array or subdocument end a stream with updateLookup for good.

Each document has about 9 MB. The event holds the whole container twice, so each resume fails with
code 10334. Expected (Q1): the changed paths, as MongoDB returns them.
The control makes 100 changes. --reference PORT runs against a MongoDB replica set instead.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure

ROW_COUNT = 1000
TEXT = "x" * 9000
# The container, and the paths that the update increments in each of its rows.
CASES = {
    "one_field": ([{"scan_count": 0, "label": TEXT}] * ROW_COUNT, ["scan_count"]),
    "nested_arrays": ([{"scans": [0, 0], "label": TEXT}] * ROW_COUNT, ["scans.0", "scans.1"]),
    "subdocument": ({str(row): {"count": 0, "label": TEXT} for row in range(ROW_COUNT)}, ["count"]),
}


def check_case(manifests, rows, row_paths):
    manifests.insert_one({"_id": 1, "rows": rows})
    with manifests.watch() as stream:
        token = stream.resume_token
    paths = [f"rows.{row}.{path}" for row in range(ROW_COUNT) for path in row_paths]
    increments = dict.fromkeys(paths[:100] if IS_CONTROL else paths, 1)
    manifests.update_one({"_id": 1}, {"$inc": increments})
    try:
        with manifests.watch(full_document="updateLookup", resume_after=token) as stream:
            fields = next(event for event in stream if event["operationType"] != "insert")[
                "updateDescription"
            ]["updatedFields"]
    except OperationFailure as error:
        return f"failed with code {error.code}"
    return None if fields == increments else f"named {len(fields)} of {len(increments)} paths"


def check_cases(client):
    client.drop_database("freight")
    failures = [
        f"{name} {failure}"
        for name, case in CASES.items()
        if (failure := check_case(client.freight[name], *case))
    ]
    return "; ".join(failures) or None


def run_check():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        return check_cases(MongoClient("127.0.0.1", port, directConnection=True))
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_cases(cluster.connect())


run_case(run_check)
