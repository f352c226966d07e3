"""A shard without a free byte serves no read after a reboot of its members (R11).

The members of shard1 share a tmpfs (private mount namespace; needs root) that another program
fills, and updates use up their ballast. Then all three stop, lose their markers and start. They
elect a primary, but it cannot log the config service's confirmation.

`config` instead creates a collection on shard0 and reboots the config members. Listings and catalog
commands then fail for every database, because shard1 cannot log the catalog's version.
`backlog` updates until the primary's own ballast is used up, so that its log can be megabytes
longer than the followers', which then cannot store the first entry of a new term.
`large` stops at the first failed update, but with updates of 200 kB; in about 1 of 100 runs a
hand-over then leaves such a backlog too.
`trimmed` also removes the spare segments and shrinks the ballasts, so that the restart frees no
space. About 3 of 100 runs then end without a primary.
`--control` keeps the markers, as a restart without a reboot does.
"""

import glob
import os
import subprocess
import sys
import threading

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

REBOOTS_CONFIG = "config" in sys.argv
UPDATE_BYTES = 200_000 if {"backlog", "large"} & set(sys.argv) else 20_000


def fill_disk(directory, finished):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not finished.wait(0.01):
            try:
                while True:
                    filler.write(bytes(1 << 16))
            except OSError:
                pass


def check_reboot(deployment, disk_directory, finished):
    client = deployment.connect(retryReads=False, retryWrites=False)
    client.admin.command("enableSharding", "other", primaryShard="shard0")
    client.admin.command("enableSharding", "full", primaryShard="shard1")
    client.full.parcels.insert_one({"_id": 1, "pad": bytes(UPDATE_BYTES)})
    threading.Thread(target=fill_disk, args=(disk_directory, finished), daemon=True).start()

    def is_exhausted():
        update = {"q": {"_id": 1}, "u": {"$set": {"pad": os.urandom(UPDATE_BYTES)}}}
        reply = client.full.command(
            "update", "parcels", updates=[update], maxTimeMS=1500, check=False
        )
        is_refused = reply.get("writeErrors", [reply])[0].get("code") == 14031
        if is_refused or "backlog" in sys.argv:
            return is_refused
        # A deadline alone does not prove that a majority lacks space.
        paths = [f"{member.data_directory}/store/ballast" for member in deployment.sets["shard1"]]
        return not reply["ok"] and sorted(map(os.path.getsize, paths))[1] <= 1 << 20

    wait_until(lambda: any(is_exhausted() for _ in range(20)), "shard1 to use up its ballast", 180)
    if client.full.parcels.find_one({"_id": 1}) is None:
        raise RuntimeError("the document is missing before the reboot")
    if REBOOTS_CONFIG:
        client.other.create_collection("parcels")
    set_name = "config" if REBOOTS_CONFIG else "shard1"
    for member in deployment.sets[set_name]:
        member.stop()
    if "trimmed" in sys.argv:
        # A spare segment or a ballast above 1 MiB would hold the confirmation's entry.
        for member in deployment.sets[set_name]:
            for path in glob.glob(f"{member.data_directory}/**/spare", recursive=True):
                os.remove(path)
            path = f"{member.data_directory}/store/ballast"
            os.truncate(path, min(os.path.getsize(path), 900 << 10))
        wait_until(lambda: os.statvfs(disk_directory).f_bavail == 0, "the disk to fill")
    for member in deployment.sets[set_name]:
        if not IS_CONTROL:
            member.remove_marker()
        member.start()
    if REBOOTS_CONFIG:
        reply = client.other.command("listCollections", maxTimeMS=20_000, check=False)
    else:
        reply = client.full.command("find", "parcels", maxTimeMS=20_000, check=False)
    return None if reply["ok"] else f"code {reply['code']}: {reply['errmsg']}"


def check_exhausted_shard():
    deployment, finished = Deployment(shard_count=2, balancer_enabled=False), threading.Event()
    disk_directory = os.path.join(deployment.root, "disk")
    os.mkdir(disk_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk_directory], check=True)
    for member in deployment.sets["shard1"]:
        member.data_directory = os.path.join(disk_directory, member.name)
    with deployment:
        try:
            return check_reboot(deployment, disk_directory, finished)
        finally:
            finished.set()
            subprocess.run(["umount", "--lazy", disk_directory], check=False)


run_case(check_exhausted_shard)
