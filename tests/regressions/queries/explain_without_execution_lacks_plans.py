"""`explain` shows each shard and its plan, also with the verbosity `queryPlanner`.

That is the default of mongosh's `explain()`. --control uses `executionStats`.
"""

from harness import IS_CONTROL, Cluster, run_case

VERBOSITY = "executionStats" if IS_CONTROL else "queryPlanner"
# Each command, and the number of shards that it reads.
COMMANDS = [
    ({"find": "parcels", "filter": {"kg": 1}}, 2),
    ({"find": "parcels", "filter": {"kg": {"$gte": 0}}, "sort": {"_id": 1}, "limit": 1}, 2),
    ({"find": "parcels", "filter": {"_id": 1}}, 1),
    ({"find": "light", "filter": {"kg": 1}}, 2),
    ({"count": "parcels", "query": {"kg": 1}}, 2),
    ({"aggregate": "parcels", "pipeline": [{"$match": {"kg": 1}}], "cursor": {}}, 2),
    ({"delete": "parcels", "deletes": [{"q": {"kg": 1}, "limit": 0}]}, 2),
    ({"find": "absent"}, 0),
]


def explain_commands():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": "hashed"})
        database = client.ravelo
        database.parcels.insert_many({"_id": key, "kg": key % 50} for key in range(500))
        database.create_collection("light", viewOn="parcels", pipeline=[])
        violations = []
        for command, expected_count in COMMANDS:
            reply = database.command("explain", command, verbosity=VERBOSITY)
            shards = reply["queryPlanner"]["winningPlan"]["shards"]
            if sum("stage" in shard["winningPlan"] for shard in shards) != expected_count:
                violations.append(f"{command} has {len(shards)} plans instead of {expected_count}")
        return "\n  ".join(violations)


run_case(explain_commands)
