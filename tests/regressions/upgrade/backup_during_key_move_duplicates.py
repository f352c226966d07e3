"""A backup holds a document twice while the upgrade from b21c06d moves converted keys
to another shard.

Every document's shard key is a rounded decimal at the bound between two shards.
Expected (K1): a backup that exits with 0 holds each document once.
--control takes the backups after the conversion.
"""

import os
import subprocess
import time

import bson
from archive_support import read_backup_documents
from harness import IS_CONTROL, WAYBILL, run_case
from saved_state import SavedCluster

PRICE = bson.Decimal128("0.1000000000000000055511151231257827")
DOCUMENT_COUNT = 4000
BACKUP_COUNT = 4


def read_ids(directory):
    return sorted(document["_id"] for document in read_backup_documents(directory))


def create_state(cluster):
    client = cluster.connect()
    client.admin.command("enableSharding", "test", primaryShard="shard0")
    client.admin.command("shardCollection", "test.prices", key={"price": 1})
    client.admin.command("split", "test.prices", middle={"price": 0.1})
    client.admin.command("moveChunk", "test.prices", find={"price": 0.1}, to="shard1")
    client.test.prices.insert_many({"_id": key, "price": PRICE} for key in range(DOCUMENT_COUNT))


def case():
    with SavedCluster(
        "keys_at_range_bound", "b21c06d", create_state, 2, balancer_enabled="false"
    ) as cluster:
        cluster.start_nodes()
        if IS_CONTROL:
            cluster.connect().test.prices.find_one(max_time_ms=120_000)
        backups = {}
        for index in range(BACKUP_COUNT):
            directory = os.path.join(cluster.root, f"backup-{index}")
            backups[directory] = subprocess.Popen(
                [WAYBILL, "backup", "--directory", cluster.directory, "--output", directory],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            time.sleep(1)  # A cut lies at the end of a second.
        exit_statuses = [process.wait(180) for process in backups.values()]
        assert not any(exit_statuses), f"the backups exited with {exit_statuses}"
        for directory in backups:
            if (ids := read_ids(directory)) != list(range(DOCUMENT_COUNT)):
                return f"a backup has {len(ids)} documents, expected {DOCUMENT_COUNT}"


run_case(case)
