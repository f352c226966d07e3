"""The counts of collStats and dbStats must be exact after failovers and after a rename.

Usage: counts_are_exact.py failovers|rename [--control]

One shard holds 20,000 documents of 5 KB, more than a new primary measures again.
failovers: five times, a client deletes the ten oldest documents and the primary steps down.
rename: the collection is renamed, under an I/O budget in which a measurement takes seconds.
Got: each failover added the last deletes to the count for good, and after a rename the count was
the part that had been measured again. --control omits the step-downs or the rename.
"""

import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

DOCUMENT_COUNT, BATCH_SIZE = 20_000, 2000
ROUND_COUNT, DELETES_PER_ROUND = 5, 10


def read_counts(collection):
    database = collection.database
    return {
        database.command("collStats", collection.name)["count"],
        database.command("dbStats")["objects"],
    }


def check_failovers(deployment, parcels):
    for index in range(1, ROUND_COUNT + 1):
        parcels.delete_many({"_id": {"$lt": index * DELETES_PER_ROUND}})
        if not IS_CONTROL:
            deployment.run("step-down", "shard0")
        expected_count = DOCUMENT_COUNT - index * DELETES_PER_ROUND
        if (counts := read_counts(parcels)) != {expected_count}:
            return f"after failover {index}, the counts of {expected_count} documents are {counts}"
    return None


def check_rename(parcels):
    if not IS_CONTROL:
        parcels.rename("renamed")
    counts = read_counts(parcels if IS_CONTROL else parcels.database.renamed)
    return counts != {DOCUMENT_COUNT} and f"the counts of {DOCUMENT_COUNT} documents are {counts}"


def check_counts():
    settings = {"maintenance_bytes_per_second": "64MiB", "log_window_bytes": "64MiB"}
    with Deployment(1, 1, balancer_enabled=False, **settings) as deployment:
        parcels = deployment.connect().app.parcels
        for first_key in range(0, DOCUMENT_COUNT, BATCH_SIZE):
            keys = range(first_key, first_key + BATCH_SIZE)
            parcels.insert_many({"_id": key, "padding": "x" * 5000} for key in keys)
        wait_until(lambda: read_counts(parcels) == {DOCUMENT_COUNT}, "the first measurement")
        if "rename" in sys.argv:
            return check_rename(parcels)
        return check_failovers(deployment, parcels)


run_case(check_counts)
