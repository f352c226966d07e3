"""On XFS, a shard whose ballast is used up elects no primary after its members restart (R11).

Each member of the shard runs on its own 320 MiB XFS image (private mount namespace; needs root and
mkfs.xfs). Another file takes every free byte, five times a second. Updates use the ballast
until the primary refuses them. The members are then killed, their ballasts are cut to the last
mebibyte, and they are started again; their restart markers remain.

Expected (storage.md, "Full disks"): that mebibyte suffices for a restart and an election, and reads
go on. Got: the term's first entry cannot be logged, so every read fails with code 262.
--control uses ext4. --rolling uses larger updates, and restarts one
member at a time with SIGTERM.
"""

import os
import signal
import subprocess
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

RECOVERY_TIMEOUT_S = 10
FILL_INTERVAL_S = float(os.environ.get("FILL_INTERVAL_S", "0.2"))


def mount_disk(member):
    directory = f"{member.data_directory}-disk"
    os.mkdir(directory)
    with open(f"{directory}.image", "w") as image:
        image.truncate(320 << 20)
    command = ["mkfs.ext4", "-q", "-m0"] if IS_CONTROL else ["mkfs.xfs", "-q"]
    subprocess.run([*command, f"{directory}.image"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", f"{directory}.image", directory], check=True)
    member.data_directory = f"{directory}/data"
    return directory


def fill_disks(directories):
    """Like a runaway log, it also takes what the members free later."""
    descriptors = [os.open(f"{path}/filler", os.O_WRONLY | os.O_CREAT) for path in directories]
    while True:
        for descriptor in descriptors:
            for block_bytes in (1 << 24, 1 << 20, 1 << 16, 4096):
                try:
                    while True:
                        os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, block_bytes)
                except OSError:
                    pass
        time.sleep(FILL_INTERVAL_S)


def measure_ballasts_kib(members):
    return [os.path.getsize(f"{member.data_directory}/store/ballast") >> 10 for member in members]


def is_update_refused(database):
    update = {
        "q": {"_id": "updated"},
        "u": {"label": os.urandom(100_000 if "--rolling" in sys.argv else 20_000)},
    }
    reply = database.command("update", "parcels", updates=[update], maxTimeMS=400, check=False)
    return reply.get("writeErrors", [reply])[0].get("code") == 14031


def trim_ballast(member):
    """Small entries, such as those of catalog changes, can take a ballast down to this size."""
    path = f"{member.data_directory}/store/ballast"
    os.truncate(path, min(os.path.getsize(path), 1 << 20))


def restart_members(members):
    for group in [[member] for member in members] if "--rolling" in sys.argv else [members]:
        for member in group:
            member.stop(signal.SIGTERM if "--rolling" in sys.argv else signal.SIGKILL)
        for member in group:
            trim_ballast(member)
        # The filler takes what the trimming has freed.
        time.sleep(3 * FILL_INTERVAL_S)
        for member in group:
            member.start()
        time.sleep(1.5)


def check_restart(deployment, directories):
    members, database = deployment.sets["shard0"], deployment.connect(retryReads=False).test
    database.parcels.insert_many(
        [{"_id": "unchanged"}, {"_id": "updated", "label": bytes(100_000)}]
    )
    time.sleep(2)
    threading.Thread(target=fill_disks, args=(directories,), daemon=True).start()
    time.sleep(1)
    wait_until(lambda: any(is_update_refused(database) for _ in range(20)), "a refusal")
    assert database.parcels.find_one({"_id": "unchanged"})
    print(f"reads succeed before the restart; ballasts: {measure_ballasts_kib(members)} KiB")
    restart_members(members)
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while time.monotonic() < deadline:
        try:
            assert database.parcels.find_one({"_id": "unchanged"})
            print(f"reads succeed after it; ballasts: {measure_ballasts_kib(members)} KiB")
            return None
        except PyMongoError as error:
            message = str(error)[:130]
    status = deployment.get_status()
    return (
        f"{RECOVERY_TIMEOUT_S} s after the restart, states are "
        f"{[status[member.name]['state'] for member in members]}, ballasts "
        f"{measure_ballasts_kib(members)} KiB, and reads fail: {message}"
    )


def case():
    deployment = Deployment(
        balancer_enabled=False, request_timeout_ms=2000, log_window_bytes="16MiB"
    )
    directories = [mount_disk(member) for member in deployment.sets["shard0"]]
    with deployment:
        try:
            return check_restart(deployment, directories)
        finally:
            for directory in directories:
                subprocess.run(["umount", "--lazy", directory], check=False)


run_case(case)
