"""Shard keys always compare bytes (queries.md, "Collations"), and `$merge.on` selects one document.

Trigger: `$merge` into a sharded collection with a case-insensitive default collation. Two documents
have one `_id`, and shard keys that differ in case. The result for one of them updates the other,
also under the pipeline's simple collation. Release 0.3.0 updates the right one.
--control gives the target no default collation.
"""

from harness import IS_CONTROL, Cluster, run_case

SIMPLE = {"locale": "simple"}
OPTIONS = {} if IS_CONTROL else {"collation": {"locale": "en", "strength": 2}}
ADD_COUNT = [{"$set": {"count": {"$add": ["$count", "$$new.count"]}}}]
EXPECTED_COUNTS = {"a": 1, "A": 10}


def check_merge():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        totals = client.app.create_collection("totals", **OPTIONS)
        client.admin.command("shardCollection", "app.totals", key={"tenant": 1}, collation=SIMPLE)
        client.admin.command("split", "app.totals", middle={"tenant": "a"})
        for tenant, shard_name in (("A", "shard0"), ("a", "shard1")):
            client.admin.command("moveChunk", "app.totals", find={"tenant": tenant}, to=shard_name)
        totals.insert_many({"_id": 1, "tenant": tenant, "count": 0} for tenant in EXPECTED_COUNTS)
        results = [
            {"_id": 1, "tenant": tenant, "count": count}
            for tenant, count in EXPECTED_COUNTS.items()
        ]
        merge = {"$merge": {"into": "totals", "whenMatched": ADD_COUNT}}
        client.app.aggregate([{"$documents": results}, merge], collation=SIMPLE)
        counts = {document["tenant"]: document["count"] for document in totals.find()}
        return counts != EXPECTED_COUNTS and f"the counts are {counts} instead of {EXPECTED_COUNTS}"


run_case(check_merge)
