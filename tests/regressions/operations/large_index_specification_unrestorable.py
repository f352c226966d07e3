"""After the upgrade, no backup of a collection with an index specification above 64 KiB can be
restored.

Steps: on b21c06d, create a partial index whose $in has 4,000 depot
codes, and take a backup. Upgrade, take a second backup, and restore each to a new cluster.

Expected: both restore whole (backup.md: "Backups of the previous release restore whole").
Got: both verify, but each restore fails with "an index specification of ... exceeds the limit of
65536". The collection has none of its indexes, and the later collections and the users are missing.
CHANGELOG.md names no such limit.

--control uses 400 codes.
"""

import os

from archive_support import take_backup
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill
from pymongo import MongoClient
from saved_state import SavedCluster


def create_state(cluster):
    client = cluster.connect()
    depots = [f"depot-{index:05}" for index in range(400 if IS_CONTROL else 4000)]
    client.app.items.create_index("weight", partialFilterExpression={"depot": {"$in": depots}})
    for name in ("items", "orders"):
        client.app[name].insert_one({"depot": depots[0], "weight": 1})
    take_backup(cluster, "before-upgrade", cluster.binary)


def case():
    with SavedCluster(
        "large_index_specification" + ".control" * IS_CONTROL, "b21c06d", create_state
    ) as cluster:
        cluster.start_nodes()
        backup_directories = [
            os.path.join(cluster.root, "before-upgrade"),
            take_backup(cluster, "after-upgrade"),
        ]

        failures = []
        for backup_directory in backup_directories:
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
                with MongoClient("127.0.0.1", BASE_PORT + 100) as restored:
                    names = restored.app.list_collection_names()
                    if (
                        restore.returncode != 0
                        or "weight_1" not in restored.app.items.index_information()
                    ):
                        failures.append(
                            f"{os.path.basename(backup_directory)}: collections={names} "
                            f"{restore.stderr.strip()}"
                        )
            finally:
                run_waybill(
                    "cluster", "destroy", "--directory", new_directory, "--yes", check=False
                )
        return "; ".join(failures) or None


run_case(case)
