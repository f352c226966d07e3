"""K7: a restore must give each shard an equal share of each collection, but loads all of a sharded
collection into one shard, although the archive holds its splits.

Trigger: the collection has a range key and was created after the backup that is rolled forward, as
after a drop and recreate. CatalogReplay keeps only its first map, which has one range, and the
restore divides a collection only at the manifest's bounds. `--control` takes the backup later.
"""

import os

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill

DOCUMENT_COUNT, RANGE_COUNT = 30_000, 30


def check_shares():
    with (
        Deployment(shard_count=3, balancer_enabled=False) as deployment,
        Archiver(deployment, BASE_PORT + 99) as archiver,
    ):
        client = deployment.connect()
        archiver.wait_for_present()
        backup_directory = None if IS_CONTROL else take_backup(deployment)
        client.admin.command("shardCollection", "shop.shipments", key={"_id": 1})
        client.shop.shipments.insert_many(
            {"_id": key, "label": "l" * 200} for key in range(DOCUMENT_COUNT)
        )
        for index in range(1, RANGE_COUNT):
            bound = {"_id": index * DOCUMENT_COUNT // RANGE_COUNT}
            client.admin.command("split", "shop.shipments", middle=bound)
            client.admin.command(
                "moveRange", "shop.shipments", min=bound, toShard=f"shard{index % 3}"
            )
        backup_directory = backup_directory or take_backup(deployment)
        archiver.wait_for_present()
        output_directory = os.path.join(deployment.root, "rolled")
        roll_forward(
            backup_directory, archiver.archive_directory, output_directory
        ).check_returncode()
        client.shop.shipments.drop()
        run_waybill("restore", *deployment.target_arguments, "--input", output_directory)
        shards = client.shop.command("collStats", "shipments")["shards"]
        counts = {name: statistics["count"] for name, statistics in shards.items()}
        assert sum(counts.values()) == DOCUMENT_COUNT, counts
        if max(counts.values()) > DOCUMENT_COUNT / 2:
            return f"the documents by shard are {counts}"
        return None


run_case(check_shares)
