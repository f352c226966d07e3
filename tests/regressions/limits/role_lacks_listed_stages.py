"""`clusterAdmin` cannot run `$shardedDataDistribution`, and `dbAdmin` cannot run `$collStats`.

Expected (A4): clusterAdmin permits "Sharding, the balancer, status", and `$shardedDataDistribution`
itself asks for that role. dbAdmin may run the `collStats` command, so it may also run the stage
that drivers and mongosh use in its place, as in MongoDB.
Got: 13 for both, because `aggregate` first demands `read` on its database.
--control gives both users readAnyDatabase too.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster


def run_stages():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        cluster.log_in_as_root().admin.command(
            "shardCollection", "freight.shipments", key={"_id": 1}
        )
        extra_roles = [("readAnyDatabase", "admin")] if IS_CONTROL else []
        cluster.create_user("operator", ("clusterAdmin", "admin"), *extra_roles)
        cluster.create_user("owner", ("dbAdmin", "freight"), *extra_roles)
        stages = [
            (cluster.log_in("operator").admin, {"$shardedDataDistribution": {}}),
            (cluster.log_in("owner").freight.shipments, {"$collStats": {"storageStats": {}}}),
        ]
        failures = []
        for target, stage in stages:
            try:
                list(target.aggregate([stage]))
            except OperationFailure as error:
                failures.append(f"{next(iter(stage))}: {error.details['errmsg']}")
        return "; ".join(failures) or None


run_case(run_stages)
