"""D8: a global index's rebuild on a full disk blocks the moves and the drop that would free space.

Trigger: a shard's disks are below their reserve, its members lose their power, and `createIndexes`
of a global index is sent during the outage. The command succeeds without any entry, and the rebuild
that follows fails with code 14031 for as long as the disks are full.
Expected: a move off that shard succeeds. Got: code 262, "is in state INDEXING", as for
`dropIndexes`.

--control restarts the members with their markers. Needs root, for a tmpfs in a private namespace.
"""

import concurrent.futures
import os
import subprocess
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )


def check_move(deployment, disk_directory):
    client = deployment.connect()
    client.admin.command("shardCollection", "app.shipments", key={"_id": 1})
    client.admin.command("moveChunk", "app.shipments", find={"_id": 0}, to="shard1")
    client.app.shipments.insert_many({"_id": key, "reference": key} for key in range(100))
    state = os.statvfs(disk_directory)
    with open(f"{disk_directory}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, state.f_bavail * state.f_frsize - (45 << 20))
    for member in deployment.sets["shard1"]:
        member.stop()
        if not IS_CONTROL:
            member.remove_marker()
    index = {"key": {"reference": 1}, "name": "reference", "global": True}
    build = concurrent.futures.ThreadPoolExecutor().submit(
        client.app.command, "createIndexes", "shipments", indexes=[index], check=False
    )
    time.sleep(1)
    for member in deployment.sets["shard1"]:
        member.start()
    build.result()
    time.sleep(3)
    options = {"maxTimeMS": 20_000, "check": False}
    move = client.admin.command(
        "moveChunk", "app.shipments", find={"_id": 0}, to="shard0", **options
    )
    if move["ok"]:
        return None
    drop = client.app.command("dropIndexes", "shipments", index="reference", **options)
    return f"moveChunk got {move['code']} ({move['errmsg']}), and dropIndexes {drop.get('code')}"


def check_full_shard():
    deployment = Deployment(2, 1, balancer_enabled=False)
    disk_directory = os.path.join(deployment.root, "disk")
    os.mkdir(disk_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk_directory], check=True)
    for member in deployment.sets["shard1"]:
        member.data_directory = os.path.join(disk_directory, member.name)
    with deployment:
        try:
            return check_move(deployment, disk_directory)
        finally:
            subprocess.run(["umount", "--lazy", disk_directory], check=False)


run_case(check_full_shard)
