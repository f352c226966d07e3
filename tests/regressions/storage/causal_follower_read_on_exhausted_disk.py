"""On a shard without a free byte, causal follower reads fail for unchanged documents.

Usage: causal_follower_read_on_exhausted_disk.py [--control]

The members of shard1 share a tmpfs (private mount namespace; needs root) that another program
fills, and updates of one collection use up their ballast. A causally consistent session writes to
the healthy shard0, and then reads a document of shard1 that nobody has changed. It uses the read
preference `secondary`.
Expected (R11; storage.md, "Full disks"): "Reads go on, unless a causally consistent session reads a
document whose write waits for space."
Got: code 262, although the primary serves the same read.
--control frees the disk before the read.
"""

import os
import subprocess
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo import ReadPreference
from pymongo.errors import OperationFailure

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )


def fill_disk(directory, finished):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not finished.wait(0.01):
            try:
                while True:
                    filler.write(bytes(1 << 16))
            except OSError:
                pass
    os.remove(f"{directory}/filler")


def check_reads(deployment, disk_directory, finished):
    client = deployment.connect(retryReads=False, retryWrites=False)
    client.admin.command("enableSharding", "other", primaryShard="shard0")
    client.admin.command("enableSharding", "full", primaryShard="shard1")
    client.other.scans.insert_one({})
    client.full.hubs.insert_one({"_id": 1})
    client.full.parcels.insert_one({"_id": 1, "pad": bytes(200_000)})
    threading.Thread(target=fill_disk, args=(disk_directory, finished), daemon=True).start()

    def is_exhausted():
        update = {"q": {"_id": 1}, "u": {"$set": {"pad": os.urandom(200_000)}}}
        reply = client.full.command(
            "update", "parcels", updates=[update], maxTimeMS=1500, check=False
        )
        return not reply["ok"]

    wait_until(is_exhausted, "shard1 to use up its ballast")
    if IS_CONTROL:
        finished.set()
    time.sleep(2)
    hubs = client.full.hubs.with_options(read_preference=ReadPreference.SECONDARY)
    with client.start_session(causal_consistency=True) as session:
        client.other.scans.insert_one({}, session=session)
        print("primary, in the session:", client.full.hubs.find_one({"_id": 1}, session=session))
        print("follower, without the session:", hubs.find_one({"_id": 1}))
        start_time = time.monotonic()
        try:
            print("follower, in the session:", hubs.find_one({"_id": 1}, session=session))
            failure = None
        except OperationFailure as error:
            failure = (
                f"code {error.code} after {time.monotonic() - start_time:.1f} s: "
                f"{error.details['errmsg']}"
            )
    return failure


def check_exhausted_shard():
    deployment, finished = Deployment(shard_count=2, balancer_enabled=False), threading.Event()
    disk_directory = os.path.join(deployment.root, "disk")
    os.mkdir(disk_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk_directory], check=True)
    for member in deployment.sets["shard1"]:
        member.data_directory = os.path.join(disk_directory, member.name)
    with deployment:
        try:
            return check_reads(deployment, disk_directory, finished)
        finally:
            finished.set()
            subprocess.run(["umount", "--lazy", disk_directory], check=False)


run_case(check_exhausted_shard)
