"""A query through a secondary index misses a document that moves behind the scan's position.

Usage: index_scan_misses_moved_document.py sort|migration [--control]

sort: the index gives the sort order. migration: the range moves between the update and the next
batch. Expected: each document once. Got: one missing. The control changes another field.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT = 1000


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "tracking.parcels", key={"_id": 1})
        parcels = client.tracking.parcels
        parcels.create_index("rank")
        parcels.insert_many({"_id": key, "rank": key + 1} for key in range(DOCUMENT_COUNT))
        sort = [("rank", 1)] if "sort" in sys.argv else None
        cursor = parcels.find({"rank": {"$gte": 0}}, sort=sort, batch_size=10)
        keys = [next(cursor)["_id"]]
        field = "note" if IS_CONTROL else "rank"
        parcels.update_one({"_id": DOCUMENT_COUNT - 1}, {"$set": {field: 0}})
        if "migration" in sys.argv:
            chunk = client.config.chunks.find_one()
            recipient = client.config.shards.find_one({"_id": {"$ne": chunk["shard"]}})["_id"]
            client.admin.command(
                "moveRange",
                parcels.full_name,
                min=chunk["min"],
                max=chunk["max"],
                toShard=recipient,
            )
        keys += [document["_id"] for document in cursor]
        return None if sorted(keys) == list(range(DOCUMENT_COUNT)) else f"got {len(keys)} documents"


run_case(case)
