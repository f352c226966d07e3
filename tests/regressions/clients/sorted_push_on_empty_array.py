"""$push with an empty $each and $sort counts an empty array as modified, and emits an event (Q1).

Expected (MongoDB 7.0.34, and commit 69cc460): nModified is 0 and the stream has no update event.
--control omits $sort. MONGODB_PORT=N runs the same steps on a MongoDB at 127.0.0.1:N instead.
"""

import os

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient


def check_push(client):
    parcels = client.test.parcels
    parcels.delete_many({})
    parcels.insert_one({"_id": 1, "scans": []})
    clauses = {"$each": []} if IS_CONTROL else {"$each": [], "$sort": {"time": 1}}
    with parcels.watch() as stream:
        count = parcels.update_one({"_id": 1}, {"$push": {"scans": clauses}}).modified_count
        parcels.delete_one({"_id": 1})
        event_type = stream.next()["operationType"]
    if (count, event_type) != (0, "delete"):
        return f"nModified={count} and the first event is {event_type}; expected 0 and delete"


def case():
    if port := os.environ.get("MONGODB_PORT"):
        return check_push(MongoClient("127.0.0.1", int(port), directConnection=True))
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_push(cluster.connect())


run_case(case)
