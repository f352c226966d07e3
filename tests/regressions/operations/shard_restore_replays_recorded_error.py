"""`restore --shard` that once met a full disk keeps failing after the space has returned (V5, R10).

The successors of a lost shard share a tmpfs (private mount namespace; needs root) that is below the
reserve. The command fails with code 14031. The space is freed, and clients can insert again.
Expected: the repetition loads the documents.
--index uses an index that refuses one document (parallel arrays) and is then dropped, instead of
the full disk; it needs no root. --control removes the cause before the first command.
"""

import os
import subprocess
import sys
import time

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from recovery_support import reboot_set, remove_data

USES_INDEX = "--index" in sys.argv
if not USES_INDEX and os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    environment = {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], environment)


def check_repetition(deployment, disk_directory):
    database = deployment.connect().app
    database.parcels.insert_many({"_id": key} for key in range(100))
    database.parcels.insert_one({"_id": "arrays", "hubs": [1], "scans": [2]})
    database.routes.insert_many({"_id": key} for key in range(100))
    backup_directory = take_backup(deployment)

    def move_to_tmpfs(member):
        member.data_directory = f"{disk_directory}/{member.name}"

    def try_insert():
        return database.command("insert", "probes", documents=[{}], check=False).get("n") == 1

    def remove_cause():
        if USES_INDEX:
            database.parcels.drop_indexes()
        else:
            os.remove(f"{disk_directory}/filler")
        wait_until(try_insert, "inserts to succeed")

    def restore_shard():
        arguments = ["--input", backup_directory, "--shard", "shard0"]
        result = run_waybill("restore", *deployment.target_arguments, *arguments, check=False)
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        return result.returncode

    reboot_set(deployment, "shard0", remove_data if USES_INDEX else move_to_tmpfs)
    deployment.run("reset-shard", "--yes", "shard0")
    wait_until(try_insert, "the first insert")
    if USES_INDEX:
        database.parcels.create_index([("hubs", 1), ("scans", 1)])
    else:
        statistics = os.statvfs(disk_directory)
        with open(f"{disk_directory}/filler", "wb") as filler:
            os.posix_fallocate(
                filler.fileno(), 0, statistics.f_bavail * statistics.f_frsize - (48 << 20)
            )
        wait_until(lambda: not try_insert(), "the reserve to refuse inserts")
    if not IS_CONTROL:
        assert restore_shard() != 0
    remove_cause()
    for _ in range(3):
        if restore_shard() == 0:
            break
        time.sleep(2)
    counts = [database[name].count_documents({}) for name in ("parcels", "routes")]
    return None if counts == [101, 100] else f"three repetitions failed; counts={counts}"


def case():
    with Deployment(1, 1) as deployment:
        disk_directory = f"{deployment.root}/disk"
        if USES_INDEX:
            return check_repetition(deployment, disk_directory)
        os.mkdir(disk_directory)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk_directory], check=True
        )
        try:
            return check_repetition(deployment, disk_directory)
        finally:
            subprocess.run(["umount", "--lazy", disk_directory])


run_case(case)
