"""D9: changes of users must leave an exhausted shard the space to elect a primary and to drop a
collection.

Trigger: another program fills the disks of the only shard, and updates exhaust it. The shard logs a
copy of each of the following 200 changes of users. The control changes no user. Needs root.
"""

import os
import subprocess
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

OUT_OF_DISK_SPACE = 14031
LABEL_BYTES = 20_000
USER_COUNT = 0 if IS_CONTROL else 200


def fill_disk(directory):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while True:
            try:
                filler.write(bytes(1 << 16))
            except OSError:
                time.sleep(0.005)


def is_update_refused(database):
    update = {"q": {"_id": 1}, "u": {"image": os.urandom(LABEL_BYTES)}}
    reply = database.command("update", "labels", updates=[update], check=False)
    return reply.get("writeErrors", [reply])[0].get("code") == OUT_OF_DISK_SPACE


def check_requests(deployment):
    client = deployment.connect(retryWrites=False)
    database = client.app
    database.labels.insert_one({"_id": 1, "image": bytes(LABEL_BYTES)})
    database.scans.insert_one({"_id": 1})
    members = deployment.sets["shard0"]
    for member in members:
        threading.Thread(target=fill_disk, args=(member.disk,), daemon=True).start()
    wait_until(lambda: any(is_update_refused(database) for _ in range(50)), "an exhausted disk")
    for number in range(USER_COUNT):
        reply = database.command(
            "createUser", f"user{number}", pwd="secret", roles=["read"], maxTimeMS=50, check=False
        )
        assert reply["ok"] or reply["code"] in (50, 262), reply
    ballast_bytes = [os.path.getsize(f"{m.data_directory}/store/ballast") for m in members]
    print("the ballasts have", ballast_bytes)
    commands = [{"find": "labels"}, {"drop": "scans"}, {"find": "labels"}]
    for command in commands:
        reply = database.command({**command, "maxTimeMS": 20_000}, check=False)
        if not reply["ok"]:
            return f"{command} failed with code {reply['code']}: {reply['errmsg']}"
        if "drop" in command:
            for member in members:
                member.stop()
            for member in members:
                member.start()
    return None


def check_exhausted_disks():
    deployment = Deployment(shard_count=1, balancer_enabled=False)
    for member in deployment.sets["shard0"]:
        member.disk = os.path.join(deployment.root, f"{member.name}.disk")
        member.data_directory = os.path.join(member.disk, "data")
        os.mkdir(member.disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "none", member.disk], check=True)
    with deployment:
        try:
            return check_requests(deployment)
        finally:
            for member in deployment.sets["shard0"]:
                subprocess.run(["umount", "--lazy", member.disk], check=False)


run_case(check_exhausted_disks)
