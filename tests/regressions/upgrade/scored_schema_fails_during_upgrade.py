"""The cluster serves throughout an upgrade (operations.md, "Upgrade from 0.2.0 or 0.3.0").

Trigger: a router of this release and a primary of 0.3.0, and a text search with a `$jsonSchema`
stage before a use of its score. Both releases answer it alone. Together they fail with code 2.
--control keeps the router of 0.3.0.
"""

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from pymongo.errors import OperationFailure
from saved_state import get_release_binary

PIPELINE = [
    {"$match": {"$text": {"$search": "box"}}},
    {"$match": {"$jsonSchema": {"required": ["title"]}}},
    {"$set": {"score": {"$meta": "textScore"}}},
]


def check_search():
    with Deployment(binary=get_release_binary("ac39d7a7")) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_one({"_id": 1, "title": "red box"})
        parcels.create_index([("title", "text")])
        expected = list(parcels.aggregate(PIPELINE))
        if not IS_CONTROL:
            deployment.binary = WAYBILL
        deployment.routers[0].stop()
        deployment.routers[0].start()
        try:
            actual = list(deployment.connect().app.parcels.aggregate(PIPELINE))
        except OperationFailure as error:
            return f"the search fails with code {error.code}: {error.details['errmsg']}"
        return actual != expected and f"the results are {actual} instead of {expected}"


run_case(check_search)
