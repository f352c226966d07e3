"""S6: a range move displaces the history of change streams, which then fail with code 286.

A consumer stores a token, clients write, and a range moves to the clients' shard.
Expected: the stream resumes, because the clients' changes fit in the log. --control omits the move.

By default the clients' changes take two thirds of log_window_bytes, and the disk has space. `disk`
instead gives each member a small disk (a tmpfs in a private mount namespace; needs root), which
limits the log, and the clients write one document.
"""

import os
import subprocess
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

IS_DISK_LIMITED = "disk" in sys.argv
WINDOW_BYTES = (256 if IS_DISK_LIMITED else 24) << 20
CLIENT_BYTES = 0 if IS_DISK_LIMITED else 16 << 20
RANGE_BYTES = (70 if IS_DISK_LIMITED else 24) << 20
DOCUMENT_BYTES = 20_000

if IS_DISK_LIMITED and os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    environment = {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"}
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], environment)


def insert_documents(collection, byte_count):
    for key in range(byte_count // DOCUMENT_BYTES):
        collection.insert_one({"_id": key, "padding": os.urandom(DOCUMENT_BYTES)})


def check_resume(deployment):
    client = deployment.connect()
    client.admin.command("enableSharding", "archive", primaryShard="shard0")
    client.admin.command("enableSharding", "app", primaryShard="shard1")
    client.admin.command("shardCollection", "archive.parcels", key={"_id": 1})
    insert_documents(client.archive.parcels, RANGE_BYTES)
    with client.app.parcels.watch() as stream:
        client.app.parcels.insert_one({"_id": "first"})
        token = stream.next()["_id"]
    client.app.parcels.insert_one({"_id": "missed"})
    insert_documents(client.app.parcels, CLIENT_BYTES)
    if not IS_CONTROL:
        client.admin.command("moveChunk", "archive.parcels", find={"_id": 0}, to="shard1")
    time.sleep(3)
    try:
        with client.app.parcels.watch(resume_after=token) as stream:
            assert stream.next()["documentKey"] == {"_id": "missed"}
    except OperationFailure as error:
        return f"the stream fails with code {error.code}: {error.details['errmsg']}"


def check_history():
    deployment = Deployment(2, 1, log_window_bytes=WINDOW_BYTES, balancer_enabled=False)
    disks = [member.data_directory + "-disk" for member in deployment.sets["shard1"]]
    for member, disk in zip(
        deployment.sets["shard1"], disks if IS_DISK_LIMITED else [], strict=False
    ):
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=330m", "tmpfs", disk], check=True)
        member.data_directory = os.path.join(disk, member.name)
    with deployment:
        try:
            return check_resume(deployment)
        finally:
            for disk in filter(os.path.ismount, disks):
                subprocess.run(["umount", "--lazy", disk], check=False)


run_case(check_history)
