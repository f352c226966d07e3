"""Q3: a find with allowPartialResults omits a shard's documents without partialResultsReturned.

One shard of two is down. The flag is missing if the router runs a stage of the query: on a view
with a projection or a group, and for a $text search with its score.

--control leaves the shard running.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 40
SCORE = {"score": {"$meta": "textScore"}}
VIEWS = {
    "projected": [{"$project": {"amount": 1}}],
    "totals": [{"$group": {"_id": None, "count": {"$sum": 1}}}],
}
QUERIES = {
    "collection with a sort": {"find": "orders", "sort": {"amount": 1}},
    "view with a sort": {"find": "projected", "sort": {"amount": 1}},
    "view with a limit": {"find": "projected", "sort": {"_id": 1}, "limit": 100},
    "view with $group": {"find": "totals"},
    "$text sorted by score": {
        "find": "orders",
        "filter": {"$text": {"$search": "parcel"}},
        "projection": SCORE,
        "sort": SCORE,
    },
}


def case():
    with Cluster(shard_count=2, router_count=1, request_timeout_ms=3000) as cluster:
        client = cluster.connect()
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "shop.orders", key={"_id": "hashed"})
        shop = client.shop
        shop.orders.create_index([("note", "text")])
        shop.orders.insert_many(
            {"_id": number, "amount": number, "note": "parcel"} for number in range(DOCUMENT_COUNT)
        )
        for name, pipeline in VIEWS.items():
            shop.command("create", name, viewOn="orders", pipeline=pipeline)

        def run_query(name):
            try:
                cursor = shop.command({**QUERIES[name], "allowPartialResults": True})["cursor"]
            except OperationFailure as error:
                return error.code
            return cursor["firstBatch"], cursor.get("partialResultsReturned", False)

        for name in QUERIES:
            run_query(name)
        violations = []
        for shard_name in ["shard0", "shard1"]:
            members = cluster.wait_for_members(shard_name)
            if not IS_CONTROL:
                for member in members:
                    cluster.kill_node(member)
            with ThreadPoolExecutor(len(QUERIES)) as pool:
                answers = dict(zip(QUERIES, pool.map(run_query, QUERIES), strict=False))
            for name, answer in answers.items():
                if isinstance(answer, int):
                    print(f"{shard_name} down, {name}: code {answer}")
                    continue
                documents, is_partial = answer
                count = documents[0]["count"] if "$group" in name else len(documents)
                print(
                    f"{shard_name} down, {name}: count={count} partialResultsReturned={is_partial}"
                )
                if count < DOCUMENT_COUNT and not is_partial:
                    violations.append(f"{name}: {count} of {DOCUMENT_COUNT}")
            if not IS_CONTROL:
                for member in members:
                    cluster.start_node(member)
                cluster.wait_for_members(shard_name)
        if violations:
            return f"incomplete results without partialResultsReturned: {violations}"


run_case(case)
