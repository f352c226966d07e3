"""Deleting 99% of a shard's bytes frees no space if the deleted documents are few, so a full disk
stays full.

The members run on tmpfs in a private mount namespace (needs root and about 6 GB of memory). The
shard holds 500,000 documents of 30 bytes and 3,300 of 200 KB (630 MiB, so that RocksDB has two
levels). Each file system is then shrunk until 200 MiB are free, which is below the reserve, and all
large documents are deleted.

Expected (R12, R10): documents are freed at 20% of the files, and at 1% on a full disk, so inserts
succeed again.
Got: the files keep their size, and every insert fails with 14031 for good.
--control omits the small documents. With `tables`, the large ones are in table files too.
"""

import glob
import os
import shutil
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import OperationFailure

OUT_OF_DISK_SPACE = 14031
RECLAMATION_TIMEOUT_S = int(os.environ.get("RECLAMATION_TIMEOUT_S", "40"))

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )


def list_table_files(member):
    directory = f"{member['data_directory']}/store/engine-*"
    return glob.glob(f"{directory}/*.sst*") + glob.glob(f"{directory}/*.values")


def measure_table_mebibytes(members):
    return [sum(map(os.path.getsize, list_table_files(member))) >> 20 for member in members]


def try_insert(collection):
    try:
        collection.insert_one({"status": 0})
        return True
    except OperationFailure as error:
        if error.code != OUT_OF_DISK_SPACE:
            raise
        return False


def compact_store(member):
    old_files = set(list_table_files(member))
    open(f"{member['data_directory']}/store/compact", "w").close()
    wait_until(lambda: len(old_files & set(list_table_files(member))) <= 1, "a full compaction")
    wait_until(
        lambda: not any(path.endswith(".trash") for path in list_table_files(member)), "deletions"
    )


def run_workload(cluster, members):
    database = cluster.connect().test
    for first in range(0, 0 if IS_CONTROL else 500_000, 1000):
        database.events.insert_many(
            [{"_id": number, "status": 1} for number in range(first, first + 1000)]
        )
    for first in range(0, 3300, 50):
        database.images.insert_many(
            [{"_id": number, "image": os.urandom(200_000)} for number in range(first, first + 50)]
        )
    time.sleep(3)
    for member in members:
        compact_store(member)
        size = shutil.disk_usage(member["data_directory"]).used + (200 << 20)
        subprocess.run(
            ["mount", "-o", f"remount,size={size}", member["data_directory"]], check=True
        )
    wait_until(lambda: not try_insert(database.events), "an insert to fail with 14031")

    before = measure_table_mebibytes(members)
    deleted_count = database.images.delete_many({}).deleted_count
    print(
        f"deleted {deleted_count} documents of 200 KB; table files before: {before} MiB", flush=True
    )
    deadline = time.monotonic() + RECLAMATION_TIMEOUT_S
    while time.monotonic() < deadline:
        time.sleep(1)
        if try_insert(database.events):
            return None
    return (
        f"{RECLAMATION_TIMEOUT_S} s after the delete, inserts still fail with 14031 and the "
        "table files take "
        f"{measure_table_mebibytes(members)} MiB for "
        f"{database.events.estimated_document_count()} documents of 30 bytes"
    )


def case():
    settings = {
        "min_file_value_bytes": "1MiB" if "tables" in sys.argv else "1KiB",
        "range_removal_delay_ms": 200,
        "log_window_bytes": "16MiB",
        "maintenance_bytes_per_second": 0,
    }
    with Cluster(1, 1, cache_bytes="256MiB", **settings) as cluster:
        members = cluster.wait_for_members("shard0")
        cluster.run("stop")
        for member in members:
            directory = member["data_directory"]
            shutil.copytree(directory, f"{directory}.copy")
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=4g,mode=700", "tmpfs", directory], check=True
            )
            shutil.copytree(f"{directory}.copy", directory, dirs_exist_ok=True)
        try:
            cluster.run("start")
            return run_workload(cluster, members)
        finally:
            cluster.run("stop", check=False)
            for member in members:
                subprocess.run(["umount", member["data_directory"]])


run_case(case)
