"""A user without any role blocks a router with four aggregations, which nothing can cancel.

The user opens 800 idle cursors, then sends four `$currentOp` pipelines that unwind each cursor's
entry into a million results, with maxTimeMS=1000, and disconnects.
Expected (T7, T12, W10, L11): each ends after 1 s or at the disconnection, and other clients are
served.
Got: the pipeline over all of the router's own documents is one background job without a deadline or
a cancellation check. Four occupy the compute pool, which also runs TLS handshakes, large requests
and aggregation stages. 30 s after the user has gone, no client can connect, and `count_documents`
on an open connection hangs.
--control sends the same pipelines with 100 results per entry.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from secure_cluster import SecureCluster


def run_pipelines():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        router = cluster.get_node("router-0")
        cluster.create_user("nobody")
        cluster.create_user("tracker", ("readWrite", "freight"))
        tracker = cluster.log_in("tracker", socketTimeoutMS=10_000, retryReads=False)
        tracker.freight.shipments.insert_one({})
        client = cluster.log_in("nobody", socketTimeoutMS=3000, retryReads=False, minPoolSize=4)
        session = client.start_session()
        for _ in range(800):
            client.admin.command(
                "aggregate",
                1,
                pipeline=[{"$currentOp": {}}],
                cursor={"batchSize": 0},
                session=session,
            )
        time.sleep(1.5)
        numbers = {"$range": [0, 10 if IS_CONTROL else 1000]}
        pipeline = [
            {"$currentOp": {"idleCursors": True, "localOps": True}},
            {"$project": {"a": numbers, "b": numbers}},
            {"$unwind": "$a"},
            {"$unwind": "$b"},
            {"$match": {"$expr": {"$lt": [{"$sum": {"$range": [0, {"$mod": ["$b", 20]}]}}, 0]}}},
        ]

        def send_pipeline(_):
            try:
                return client.admin.command(
                    "aggregate", 1, pipeline=pipeline, cursor={}, maxTimeMS=1000
                )["ok"]
            except PyMongoError as error:
                return getattr(error, "code", type(error).__name__)

        with ThreadPoolExecutor(4) as executor:
            print("pipelines:", list(executor.map(send_pipeline, range(4))))
        client.close()
        time.sleep(30)
        failures = []
        checks = {
            "count_documents on an open connection": lambda: (
                tracker.freight.shipments.count_documents({})
            ),
            "a new connection": lambda: cluster.log_in(
                "tracker", serverSelectionTimeoutMS=10_000
            ).admin.command("ping"),
        }
        for name, check in checks.items():
            try:
                check()
            except PyMongoError as error:
                failures.append(f"{name}: {type(error).__name__}")
        cluster.kill_node(router)
        return f"30 s after the client has gone: {failures}" if failures else None


run_case(run_pipelines)
