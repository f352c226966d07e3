"""K9: the archive's disk is full for 25 s, and space is then freed. Needs root, for a mount
namespace.

The file system has 40 MiB and ext4's default of one inode per 16 KiB.
Expected: the archiver retries at a moderate rate, and catches up when there is space.
Got: it retries without a pause, and leaves one empty file per attempt, about 200 per second. They
use up the inodes, so it does not catch up after the space is freed.
--control: the disk does not fill.
"""

import glob
import os
import subprocess
import sys
import time

from archive_support import Archiver
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "--in-namespace"])


def check_archiver(cluster, mount_point):
    with Archiver(cluster, BASE_PORT + 190, os.path.join(mount_point, "archive")) as archiver:
        client = cluster.connect()
        client.admin.command("shardCollection", "test.items", key={"_id": "hashed"})
        archiver.wait_for_present()
        filler_path = os.path.join(mount_point, "filler")
        with open(filler_path, "wb") as filler:
            filler.write(bytes(0 if IS_CONTROL else 30_000_000))
        client.test.items.insert_many({"payload": os.urandom(10_000)} for _ in range(2200))
        time.sleep(25)
        os.remove(filler_path)
        try:
            archiver.wait_for_present(timeout_s=15)
        except TimeoutError:
            file_count = len(glob.glob(os.path.join(archiver.archive_directory, "*", "*")))
            return (
                f"30 MB are free, but the archiver is stuck behind its {file_count} files: "
                f"{archiver.read_log().splitlines()[-1]}"
            )


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        mount_point = os.path.join(cluster.root, "disk")
        os.mkdir(mount_point)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=40m,nr_inodes=2560", "tmpfs", mount_point],
            check=True,
        )
        try:
            return check_archiver(cluster, mount_point)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=False)


run_case(case)
