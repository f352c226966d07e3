"""G5, R2: the shard with a collection's last range is down. It has neither the documents that
updateOne selects through a global index, nor their entries.

Expected: an update succeeds if the look-up of its value does.
Got: with the drivers' default of retryable writes, every such update fails at its deadline, because
the router first records its run under a key of the last range.
--control disables retryable writes.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

REFERENCES = range(12)


def select_successes(function, references):
    def is_successful(reference):
        try:
            return bool(function(reference))
        except PyMongoError:
            return False

    with ThreadPoolExecutor(len(references)) as pool:
        return [
            value
            for value, is_ok in zip(references, pool.map(is_successful, references), strict=False)
            if is_ok
        ]


def check_updates():
    with Cluster(router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "ravelo", primaryShard="shard0")
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": 1})
        client.admin.command("moveRange", "ravelo.parcels", min={"_id": 1000}, toShard="shard1")
        client.ravelo.parcels.create_index("reference", **{"global": True})
        client.ravelo.parcels.insert_many({"_id": key, "reference": key} for key in REFERENCES)
        for node in cluster.wait_for_members("shard1"):
            cluster.kill_node(node)
        parcels = cluster.connect(retryWrites=not IS_CONTROL, timeoutMS=5000).ravelo.parcels
        found = select_successes(lambda value: parcels.find_one({"reference": value}), REFERENCES)
        assert found, "shard1 indexes every value"
        change = {"$inc": {"scan_count": 1}}
        updated = select_successes(
            lambda value: parcels.update_one({"reference": value}, change).matched_count, found
        )
        return (
            f"{len(found)} look-ups succeed, and {len(updated)} of their updates"
            if updated != found
            else None
        )


run_case(check_updates)
