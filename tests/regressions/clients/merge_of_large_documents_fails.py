"""A sort by an index fails with code 292 if one document of each shard exceeds query_memory_bytes.

The router sorts nothing. Expected (Q1, L8): the documents, while a sort without an index still
fails. --control stores small documents.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

SHARD_COUNT = 3


def read_keys(cursor):
    try:
        return [document["_id"] for document in cursor]
    except OperationFailure as error:
        return error.code


def case():
    settings = {"balancer_enabled": "false", "query_memory_bytes": "2MiB"}
    with Cluster(shard_count=SHARD_COUNT, router_count=1, **settings) as cluster:
        client = cluster.connect()
        parcels = client.tracking.parcels
        keys = list(range(SHARD_COUNT))
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        client.admin.command("split", parcels.full_name, middles=[{"_id": key} for key in keys])
        parcels.create_index("due")
        photo = "x" * (1 if IS_CONTROL else 900_000)
        for key in keys:
            client.admin.command(
                "moveChunk", parcels.full_name, find={"_id": key}, to=f"shard{key}"
            )
            parcels.insert_one({"_id": key, "due": -key, "weight": key, "photo": photo})
        actual = [
            read_keys(parcels.find(allow_disk_use=False).sort("_id").limit(1)),
            read_keys(parcels.find(allow_disk_use=False).sort("due")),
            read_keys(parcels.find(allow_disk_use=False).sort("weight")),
        ]
        expected = [keys[:1], keys[::-1], keys if IS_CONTROL else 292]
        return None if actual == expected else f"expected {expected}, got {actual}"


run_case(case)
