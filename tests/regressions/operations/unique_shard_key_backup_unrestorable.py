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

--control shards without unique: true. --previous takes the backup on 69cc460, which stores
the duplicates.
"""

import os
import sys

from archive_support import take_backup
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill
from pymongo import MongoClient
from pymongo.errors import PyMongoError
from saved_state import SavedCluster

COMMIT = "69cc460" if "--previous" in sys.argv else None


def create_state(cluster):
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
        assert COMMIT is None
        return
    take_backup(cluster, binary=cluster.binary)


def case():
    name = "partial_unique_shard_key" + ".control" * IS_CONTROL
    with SavedCluster(name, COMMIT, create_state) as cluster:
        backup_directory = os.path.join(cluster.root, "backup")
        if not os.path.exists(backup_directory):
            return None
        cluster.start_nodes()
        items = cluster.connect().app.items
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
