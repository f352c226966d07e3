"""A backup of a collection sharded with unique: true on a partial unique index verifies, but cannot
be restored.

Steps: create a unique partial index on {tracking: 1}, shard on that key with unique: true, insert
two documents with the same key outside the partial filter, take a backup, and restore it to a new
cluster.

Expected: shardCollection or the second insert is refused, or the restore succeeds with every
document.
Got: backup and --verify-only exit with 0. The restore fails with E11000, because it loads the
documents under a full unique index that the source never had. Later collections and the users are
not restored, and no option helps.

--control shards without unique: true. --previous takes the backup on WAYBILL_PREVIOUS, which stores
the duplicates.
"""

import os
import sys

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill
from pymongo import MongoClient
from pymongo.errors import PyMongoError

SOURCE_BINARY = os.environ["WAYBILL_PREVIOUS"] if "--previous" in sys.argv else None


def case():
    with Cluster(shard_count=1, router_count=1, binary=SOURCE_BINARY) as cluster:
        client = cluster.connect()
        items = client.app.items
        items.create_index(
            "tracking", unique=True, name="open_tracking", partialFilterExpression={"is_open": True}
        )
        try:
            client.admin.command(
                "shardCollection", "app.items", key={"tracking": 1}, unique=not IS_CONTROL
            )
            items.insert_many(
                [
                    {"_id": 1, "tracking": "A", "is_open": False},
                    {"_id": 2, "tracking": "A", "is_open": True},
                ]
            )
        except PyMongoError as error:
            print(f"refused: {error}")
            return None
        backup_directory = os.path.join(cluster.root, "backup")
        run_waybill(
            "backup",
            "--directory",
            cluster.directory,
            "--output",
            backup_directory,
            binary=SOURCE_BINARY,
        )
        run_waybill("restore", "--input", backup_directory, "--verify-only")
        new_directory = os.path.join(cluster.root, "restored")
        try:
            restore = run_waybill(
                "restore",
                "--input",
                backup_directory,
                "--directory",
                new_directory,
                "--routers",
                1,
                "--base-port",
                BASE_PORT + 100,
                "--set",
                "cache_bytes=64MiB",
                check=False,
            )
            if restore.returncode != 0:
                return f"the restore of a verified backup failed: {restore.stderr.strip()}"
            restored = list(MongoClient("127.0.0.1", BASE_PORT + 100).app.items.find())
            if restored != list(items.find()):
                return f"restored documents differ: {restored}"
        finally:
            run_waybill("cluster", "destroy", "--directory", new_directory, "--yes", check=False)


run_case(case)
