"""L10, L15: one client's request within the limits blocks no other client of its router.

Trigger: a query of six nested views, each of ten nested pipelines of 750 $unionWith stages. The
nested pipeline is each pipeline's first stage; in the control it is the last. Any reply is
accepted.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

MAX_PING_S = 1.0


def make_pipeline(source):
    pipeline = [{"$unionWith": source}]
    siblings = [{"$unionWith": "items"}] * 750
    for _ in range(10):
        nested = {"$unionWith": {"coll": "items", "pipeline": pipeline}}
        pipeline = [*siblings, nested] if IS_CONTROL else [nested, *siblings]
    return pipeline


def check_nested_unions():
    with Cluster(shard_count=1, router_count=1) as cluster:
        nodes = cluster.list_nodes()
        database = cluster.connect(retryReads=False).test
        database.items.insert_one({"_id": 1})
        source = "items"
        try:
            for index in range(6):
                name = f"view{index}"
                database.command("create", name, viewOn="items", pipeline=make_pipeline(source))
                source = name
        except PyMongoError as error:
            print(str(error)[:120])

        def run_query():
            try:
                list(database[source].aggregate([{"$count": "count"}], maxTimeMS=30_000))
            except PyMongoError as error:
                print(str(error)[:120])

        admin = cluster.connect().admin
        admin.command("ping")
        query = threading.Thread(target=run_query, daemon=True)
        query.start()
        longest_ping_s = 0
        while query.is_alive():
            start_time = time.monotonic()
            admin.command("ping")
            longest_ping_s = max(longest_ping_s, time.monotonic() - start_time)
            time.sleep(0.02)
        for node in nodes:
            cluster.kill_node(node)
        print(f"longest ping: {longest_ping_s:.2f} s")
        return f"a ping took {longest_ping_s:.1f} s" if longest_ping_s > MAX_PING_S else None


run_case(check_nested_unions)
