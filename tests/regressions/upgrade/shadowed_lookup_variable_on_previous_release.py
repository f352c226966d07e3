"""During an upgrade, a new router sends a $lookup to a shard of release 0.2.0. Its `let` has a name
that the command's `let`, or an enclosing $lookup, has too.

Expected: the innermost definition applies.
Got: the router sends both definitions, that shard uses the outer one, and the join has the wrong
documents. --control upgrades the shard too.
"""

import os

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until


def case():
    with Deployment(binary=os.environ["WAYBILL_PREVIOUS"]) as deployment:
        deployment.connect().app.items.insert_many({"_id": key, "size": key} for key in range(5))
        deployment.binary = WAYBILL
        for node in deployment.routers + (deployment.sets["shard0"] if IS_CONTROL else []):
            node.stop()
            wait_until(node.start().is_listening, f"{node.name} to listen")
        within_limit = {"$match": {"$expr": {"$eq": ["$$limit", 100]}}}
        lookup = {
            "from": "items",
            "let": {"bound": "$size"},
            "pipeline": [{"$match": {"$expr": {"$lt": ["$size", "$$bound"]}}}, within_limit],
            "as": "smaller",
        }
        pipeline = [{"$sort": {"_id": 1}}, {"$lookup": lookup}]
        variables = {"bound": 100, "limit": "$$bound"}
        documents = deployment.connect().app.items.aggregate(pipeline, let=variables)
        counts = [len(document["smaller"]) for document in documents]
        expected = [0, 1, 2, 3, 4]
        return None if counts == expected else f"the joins have {counts} rows, expected {expected}"


run_case(case)
