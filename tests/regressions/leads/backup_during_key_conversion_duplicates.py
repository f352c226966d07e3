"""A backup taken while a shard converts its keys after the upgrade holds a document twice, and
cannot be restored.

Steps: on b21c06d, insert documents whose _id is a rounded decimal.
Upgrade, and start backups while the shard converts its keys.

Expected (K1, K3): a backup that exits with 0 holds each document once and restores. A backup may
also wait or fail.
Got: the backup exits with 0 and verifies, but holds one document twice; its restore fails with a
duplicate key.

--control takes the backups after the conversion.
"""

import collections
import decimal
import os
import subprocess
import time

import bson
from archive_support import read_backup_documents
from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case, run_waybill, wait_until
from pymongo.errors import PyMongoError
from saved_state import SavedCluster

DOCUMENT_COUNT = 4000
# Index entries make the conversion last several seconds.
TAG_COUNT = 100
BACKUP_COUNT = 8


def make_rounded_decimal(index):
    return bson.Decimal128(decimal.Context(prec=34).create_decimal_from_float(index + 0.1))


def is_serving(collection):
    try:
        return collection.find_one({}, {"_id": 1}, max_time_ms=500) is not None
    except PyMongoError:
        return False


def create_state(cluster):
    cluster.connect().app.items.create_index("tags")
    cluster.connect().app.items.insert_many(
        {"_id": make_rounded_decimal(index), "number": index, "tags": list(range(TAG_COUNT))}
        for index in range(DOCUMENT_COUNT)
    )


def case():
    with SavedCluster(
        "indexed_decimal_ids", "b21c06d", create_state, log_window_bytes="1MiB"
    ) as cluster:
        cluster.start_nodes()
        items = cluster.connect().app.items
        if IS_CONTROL:
            wait_until(lambda: is_serving(items), "the end of the conversion")
        backups = {}
        for index in range(BACKUP_COUNT):
            directory = os.path.join(cluster.root, f"backup-{index}")
            backups[directory] = subprocess.Popen(
                [WAYBILL, "backup", "--directory", cluster.directory, "--output", directory],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            time.sleep(1)  # A cut lies at the end of a second.
        wait_until(lambda: is_serving(items), "the end of the conversion", 120)
        exit_statuses = {directory: process.wait(120) for directory, process in backups.items()}
        assert items.count_documents({"number": {"$gte": 0}}) == DOCUMENT_COUNT
        violation = None
        for directory, exit_status in exit_statuses.items():
            documents = read_backup_documents(directory) if exit_status == 0 else []
            counts = collections.Counter(document["number"] for document in documents)
            print(f"exit_status={exit_status} documents={counts.total()} distinct={len(counts)}")
            if exit_status != 0 or violation or counts.total() == len(counts) == DOCUMENT_COUNT:
                continue
            run_waybill("restore", "--input", directory, "--verify-only")
            new_directory = os.path.join(cluster.root, "restored")
            try:
                restore = run_waybill(
                    "restore",
                    "--input",
                    directory,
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
            finally:
                run_waybill(
                    "cluster", "destroy", "--directory", new_directory, "--yes", check=False
                )
            violation = (
                f"a verified backup has {counts.total()} documents, {len(counts)} distinct, "
                f"expected {DOCUMENT_COUNT}; "
                f"its restore exited with {restore.returncode}: {restore.stderr.strip()[-250:]}"
            )
        return violation


run_case(case)
