"""D8, D10, D11: a slow backup of a full shard under `$inc` updates leaves it without space for
good.

Trigger: inserts fill the members' disks to the reserve. Each is a tmpfs of 300 MiB in a private
mount namespace (needs root), to which no other program writes. Four clients then send `$inc`
updates while `waybill backup` runs, which is paused for 8 s as by a slow destination. The control
has no backup.
Expected: once the backup and the updates have ended, every member frees its garbage, and a delete
succeeds.
"""

import contextlib
import glob
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, WAYBILL, Cluster, run_case
from pymongo import UpdateOne
from pymongo.errors import PyMongoError

LABEL_BYTES, BATCH_SIZE, PAUSE_S, TIMEOUT_S = 6000, 80, 8, 45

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


def fill_disk(parcels):
    """Returns the number of documents."""
    for first in range(0, 10**6, BATCH_SIZE):
        keys = range(first, first + BATCH_SIZE)
        documents = [{"_id": key, "n": 0, "label": os.urandom(LABEL_BYTES)} for key in keys]
        if find_error(lambda: parcels.insert_many(documents)):
            return first
    raise RuntimeError("no insert has failed")


def run_paused_backup(cluster):
    command = [WAYBILL, "backup", *cluster.target_arguments, "--output", f"{cluster.root}/backup"]
    backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while not any(
        os.path.getsize(path) > 1 << 20 for path in glob.glob(f"{cluster.root}/backup/*.bson*")
    ):
        if backup.poll() is not None:
            raise RuntimeError("the backup has ended before its pause")
        time.sleep(0.005)
    backup.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_S)
    backup.send_signal(signal.SIGCONT)
    backup.wait(timeout=60)
    print("the backup exited with", backup.returncode)


def measure_disk(member):
    """Returns the MiB that are free, and those of the value files."""
    directory, value_bytes = member["data_directory"], 0
    for path in glob.glob(f"{directory}/store/engine-*/*.values"):
        with contextlib.suppress(FileNotFoundError):
            value_bytes += os.path.getsize(path)
    return shutil.disk_usage(directory).free >> 20, value_bytes >> 20


def run_workload(cluster, members):
    parcels = cluster.connect().test.parcels
    document_count = fill_disk(parcels)
    is_stopped = threading.Event()

    def update_documents():
        while not is_stopped.is_set():
            keys = random.sample(range(document_count), BATCH_SIZE)
            updates = [UpdateOne({"_id": key}, {"$inc": {"n": 1}}) for key in keys]
            if find_error(lambda: parcels.bulk_write(updates, ordered=False)):
                time.sleep(0.1)

    threads = [threading.Thread(target=update_documents, daemon=True) for _ in range(4)]
    for thread in threads:
        thread.start()
    if IS_CONTROL:
        time.sleep(PAUSE_S)
    else:
        run_paused_backup(cluster)
    time.sleep(10)
    is_stopped.set()
    for thread in threads:
        thread.join()
    deadline = time.monotonic() + TIMEOUT_S
    document_mebibytes = document_count * LABEL_BYTES >> 20
    while True:
        error = find_error(lambda: parcels.delete_one({"_id": 0}))
        disks = [measure_disk(member) for member in members]
        if not error and all(values < 2 * document_mebibytes for _, values in disks):
            return None
        if time.monotonic() > deadline:
            return (
                f"{TIMEOUT_S} s after the last update, the members have (free, value files) = "
                f"{disks} MiB for {document_mebibytes} MiB of documents; a delete "
                + (f"fails: {str(error)[:100]}" if error else "succeeds")
            )
        time.sleep(1)


def case():
    with Cluster(1, 1, log_window_bytes="32MiB") as cluster:
        members = cluster.wait_for_members("shard0")
        cluster.run("stop")
        for member in members:
            directory = member["data_directory"]
            shutil.copytree(directory, f"{directory}.copy")
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "tmpfs", directory], check=True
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
