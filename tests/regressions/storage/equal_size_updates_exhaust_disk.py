"""D8, D11: updates of equal size use up the reserve and the ballast, and no delete or drop then
helps.

Trigger: documents are preallocated with zeros, and then filled with data of the same size until a
write fails with code 14031. No other program writes to the members' disks, each a tmpfs of 160 MiB
in a private mount namespace (needs root). The control fills the disks with inserts instead.
Expected: deletes and drops go on, and inserts resume once the collection is gone.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

DOCUMENT_COUNT, SAMPLE_BYTES, TIMEOUT_S = 4000, 60_000, 60

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )


def find_error(write):
    try:
        write()
        return None
    except PyMongoError as error:
        return error


def fill_disk(buckets):
    """Writes until the first failure."""
    for key in range(DOCUMENT_COUNT):
        samples = os.urandom(SAMPLE_BYTES)
        if IS_CONTROL:
            error = find_error(lambda: buckets.insert_one({"_id": -1 - key, "samples": samples}))
        else:
            error = find_error(
                lambda: buckets.update_one({"_id": key}, {"$set": {"samples": samples}})
            )
        if error:
            print(f"write {key} failed: {str(error)[:160]}")
            return
    raise RuntimeError("no write has failed")


def run_workload(cluster, members):
    database = cluster.connect().test
    database.orders.insert_one({})
    for first in range(0, DOCUMENT_COUNT, 20):
        database.buckets.insert_many(
            {"_id": key, "samples": bytes(SAMPLE_BYTES)} for key in range(first, first + 20)
        )
    fill_disk(database.buckets)
    time.sleep(3)
    delete_error = find_error(lambda: database.buckets.delete_many({"_id": {"$lt": 100}}))
    drop_error = find_error(database.buckets.drop)
    print(f"delete: {str(delete_error)[:160]}\ndrop: {str(drop_error)[:160]}")
    deadline = time.monotonic() + TIMEOUT_S
    while insert_error := find_error(lambda: database.orders.insert_one({})):
        if time.monotonic() > deadline:
            free_bytes = [shutil.disk_usage(member["data_directory"]).free for member in members]
            return (
                f"{TIMEOUT_S} s after the drop, the disks have {free_bytes} bytes free, and an "
                f"insert fails: {str(insert_error)[:160]}"
            )
        time.sleep(1)
    return f"a delete failed: {delete_error}" if delete_error else None


def case():
    with Cluster(1, 1, log_window_bytes="16MiB", range_removal_delay_ms=1000) as cluster:
        members = cluster.wait_for_members("shard0")
        cluster.run("stop")
        for member in members:
            directory = member["data_directory"]
            shutil.copytree(directory, f"{directory}.copy")
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=160m,mode=700", "tmpfs", directory], check=True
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
