"""An update of two elements of a large array ends a stream with updateLookup for good.

The document has 8.7 MB. The event holds the whole array twice, so each getMore and each resume
fails with code 10334. Expected (Q1): the event, as MongoDB returns it, and then the later ones.
The control updates one element. --reference PORT runs against a MongoDB replica set instead.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure


def check_stream(client):
    manifests = client.freight.manifests
    manifests.drop()
    parcels = [{"scan_count": 0, "label": "x" * 1000} for _ in range(8500)]
    manifests.insert_one({"_id": 1, "parcels": parcels})
    with manifests.watch() as stream:
        stream.try_next()
        token = stream.resume_token
    indexes = [0] if IS_CONTROL else [0, 1]
    increments = {f"parcels.{index}.scan_count": 1 for index in indexes}
    manifests.update_one({"_id": 1}, {"$inc": increments})
    manifests.insert_one({"_id": 2})
    errors = []
    for _ in range(3):
        try:
            with manifests.watch(full_document="updateLookup", resume_after=token) as stream:
                types = [stream.next()["operationType"] for _ in range(2)]
            return None if types == ["update", "insert"] else f"got the events {types}"
        except OperationFailure as error:
            errors.append(f"{error.code}: {error.details['errmsg']}")
    return f"{len(errors)} resumes failed with {errors[-1]}"


def run_check():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        return check_stream(MongoClient("127.0.0.1", port, directConnection=True))
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_stream(cluster.connect())


run_case(run_check)
