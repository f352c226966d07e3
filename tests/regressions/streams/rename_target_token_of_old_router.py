"""Streams and index scans in a cluster whose router is of commit 69cc460, and is then upgraded.

The old router returns `drop` for the target of a rename. Expected: the new router continues that
token with `invalidate`, as the old one does. Through the old router, an index scan returns a
document once although its entry moves.
"""

import os

from harness import Cluster, run_case


def restart_router(cluster, binary):
    router = cluster.get_node("router-0")
    cluster.kill_node(router)
    cluster.run("start-node", router["name"], binary=binary)


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        restart_router(cluster, os.environ["WAYBILL_PREVIOUS"])
        database = cluster.connect().app
        database.source.insert_many({"_id": key, "rank": key + 1} for key in range(100))
        database.source.create_index("rank")
        cursor = database.source.find({"rank": {"$gte": 0}}, batch_size=10)
        keys = [next(cursor)["_id"]]
        database.source.update_one({"_id": 99}, {"$set": {"rank": 0}})
        database.source.update_one({"_id": 0}, {"$set": {"rank": 500}})
        keys += [document["_id"] for document in cursor]
        if sorted(keys) != list(range(100)):
            return f"the scan returned {keys}"

        database.target.insert_one({})
        with database.target.watch() as stream:
            database.source.rename("target", dropTarget=True)
            event = stream.next()
        if event["operationType"] != "drop":
            raise RuntimeError(f"the old router returned {event}")
        restart_router(cluster, None)
        resumed = cluster.connect().app.target.watch(resume_after=event["_id"])
        operation_type = resumed.next()["operationType"]
        return None if operation_type == "invalidate" else f"the token led to {operation_type}"


run_case(case)
