"""During an upgrade, $group by a document of one field splits one group in two (Q1).

Usage: mixed_group_splits_key.py [--control]

No document has the field. The router runs the previous release, and one of two shards is upgraded.
Expected: one group with every document, as either release gives. Got: {} and {hub: null}, each with
a part of the count. The control upgrades both shards.
"""

import os

from harness import IS_CONTROL, WAYBILL, Cluster, run_case

DOCUMENT_COUNT = 1000


def check_groups():
    with Cluster(shard_count=2, router_count=1, binary=os.environ["WAYBILL_PREVIOUS"]) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "tracking.parcels", key={"_id": "hashed"})
        parcels = client.tracking.parcels
        parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        for node in cluster.list_nodes():
            if node["name"].startswith("shard" if IS_CONTROL else "shard0"):
                cluster.kill_node(node)
                cluster.run("start-node", node["name"], binary=WAYBILL)
        stage = {"$group": {"_id": {"hub": "$hub"}, "count": {"$sum": 1}}}
        groups = list(parcels.aggregate([stage]))
        return None if len(groups) == 1 else f"got the groups {groups}"


run_case(check_groups)
