"""A scan with the hint `_id_` under a hashed `_id` changes its plan between two batches (W5, C1).

Usage: hinted_id_scan_changes_plan.py build|failover [--control]

Commit 69cc460 shards the collection. No document changes.
build: every node is upgraded, and createIndex({_id: 1}) completes while the cursor is open.
failover: the entries exist, and the primary of 69cc460 that served the first batch is upgraded.
Expected: each document once. Got: documents are omitted or repeated, without an error.
The control omits the hint.
"""

import os
import sys

from harness import IS_CONTROL, WAYBILL, Cluster, run_case

DOCUMENT_COUNT = 1000


def upgrade_node(cluster, node):
    cluster.kill_node(node)
    cluster.run("start-node", node["name"], binary=WAYBILL)


def check_scan():
    with Cluster(shard_count=1, router_count=1, binary=os.environ["WAYBILL_PREVIOUS"]) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "tracking.parcels", key={"_id": "hashed"})
        client.tracking.parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        is_failover = "failover" in sys.argv
        old_primary = cluster.wait_for_members("shard0")[0] if is_failover else {"name": None}
        for node in cluster.list_nodes():
            if node["name"] != old_primary["name"]:
                upgrade_node(cluster, node)
        cluster.binary = WAYBILL
        parcels = cluster.connect().tracking.parcels
        if is_failover:
            parcels.create_index("_id")
            assert cluster.wait_for_members("shard0")[0]["name"] == old_primary["name"]

        hint = None if IS_CONTROL else "_id_"
        cursors = [parcels.find(hint=hint, batch_size=size) for size in (10, 900)]
        results = [[next(cursor)["_id"]] for cursor in cursors]
        if is_failover:
            upgrade_node(cluster, old_primary)
        else:
            parcels.create_index("_id")
        violations = []
        for ids, cursor in zip(results, cursors, strict=False):
            ids += [document["_id"] for document in cursor]
            omitted_count = DOCUMENT_COUNT - len(set(ids))
            repeated_count = len(ids) - len(set(ids))
            if omitted_count or repeated_count:
                violations.append(f"{omitted_count} documents omitted, {repeated_count} repeated")
        return "; ".join(violations)


run_case(check_scan)
