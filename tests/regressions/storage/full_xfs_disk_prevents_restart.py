"""On XFS, a member whose disk another program has filled does not restart, although its ballast is
untouched.

Each member of the shard runs on its own 320 MiB XFS image (private mount namespace; needs root and
mkfs.xfs). Another file takes every free byte. The members are then killed and started again.

Expected (R11): "With no free byte a member still reads, restarts and votes".
Got: every member logs store_not_opened (creating RocksDB's .log file fails with ENOSPC) and stays
recovering; reads fail with 262.
--control uses ext4.
"""

import json
import os
import shutil
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

RECOVERY_TIMEOUT_S = 20

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )


def mount_disk(directory):
    shutil.copytree(directory, f"{directory}.copy")
    with open(f"{directory}.image", "w") as image:
        image.truncate(320 << 20)
    command = ["mkfs.ext4", "-q", "-m0"] if IS_CONTROL else ["mkfs.xfs", "-q"]
    subprocess.run([*command, f"{directory}.image"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", f"{directory}.image", directory], check=True)
    shutil.copytree(f"{directory}.copy", directory, dirs_exist_ok=True)


def fill_disks(members, is_stopped):
    """Like a runaway log, it also takes what the members free later."""
    descriptors = [
        os.open(f"{member['data_directory']}/filler", os.O_WRONLY | os.O_CREAT)
        for member in members
    ]
    while not is_stopped.wait(0.2):
        for descriptor in descriptors:
            for block_bytes in (1 << 20, 4096):
                try:
                    while not is_stopped.is_set():
                        os.write(descriptor, bytes(block_bytes))
                except OSError:
                    pass
    for descriptor in descriptors:
        os.close(descriptor)


def read_after_restart(cluster, parcels):
    members = cluster.wait_for_members("shard0")
    for member in members:
        cluster.kill_node(member)
    time.sleep(1)
    for member in members:
        cluster.run("start-node", member["name"], check=False)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            assert parcels.find_one({"_id": 5})["_id"] == 5
            return None
        except PyMongoError as error:
            code = getattr(error, "code", None)
    nodes = json.loads(cluster.run("status", "--json", check=False).stdout)["nodes"]
    states = [node["state"] for node in nodes if node["role"] == "shard"]
    ballasts = [
        os.path.getsize(f"{member['data_directory']}/store/ballast") >> 20 for member in members
    ]
    return (
        f"{RECOVERY_TIMEOUT_S} s after the restart, reads fail with {code}; states {states}, "
        f"ballasts {ballasts} MiB"
    )


def case():
    with Cluster(1, 1, log_window_bytes="16MiB", request_timeout_ms=2000) as cluster:
        members = cluster.wait_for_members("shard0")
        cluster.run("stop")
        is_stopped = threading.Event()
        filler = threading.Thread(target=fill_disks, args=(members, is_stopped))
        try:
            for member in members:
                mount_disk(member["data_directory"])
            cluster.run("start")
            parcels = cluster.connect().test.parcels
            parcels.insert_many(
                [{"_id": number, "label": os.urandom(16_000)} for number in range(1000)]
            )
            time.sleep(2)
            filler.start()
            time.sleep(6)
            if any(
                shutil.disk_usage(member["data_directory"]).free > 1 << 20 for member in members
            ):
                raise RuntimeError("the disks did not fill")
            return read_after_restart(cluster, parcels)
        finally:
            is_stopped.set()
            if filler.is_alive():
                filler.join()
            cluster.run("stop", check=False)
            for member in members:
                subprocess.run(["umount", member["data_directory"]])


run_case(case)
