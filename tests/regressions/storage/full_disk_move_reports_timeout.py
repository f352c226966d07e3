"""moveRange, createIndexes and shardCollection fail with 262 instead of 14031 if a shard is below
its disk reserve (R10, M7, E4, E8).

The members of shard1 share a tmpfs (private mount namespace; needs root), of which a file takes all
but 40 MiB. `--control` writes no such file, so the commands succeed.
"""

import os
import subprocess
import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

OUT_OF_DISK_SPACE = 14031


def check_commands(client, disk_directory):
    client.admin.command("enableSharding", "source", primaryShard="shard0")
    client.admin.command("enableSharding", "full", primaryShard="shard1")
    client.admin.command("shardCollection", "source.parcels", key={"_id": 1})
    for database in (client.source, client.full):
        database.parcels.insert_many([{"_id": key, "hub": key} for key in range(100)])
    if not IS_CONTROL:
        space = os.statvfs(disk_directory)
        with open(f"{disk_directory}/filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, space.f_bavail * space.f_frsize - (40 << 20))

        def is_below_reserve():
            reply = client.full.command("insert", "parcels", documents=[{}], check=False)
            return reply.get("writeErrors", [reply])[0].get("code") == OUT_OF_DISK_SPACE

        wait_until(is_below_reserve, "shard1 to refuse inserts")
    violations = []
    for database, command in (
        ("admin", {"moveRange": "source.parcels", "min": {"_id": 50}, "toShard": "shard1"}),
        ("full", {"createIndexes": "parcels", "indexes": [{"key": {"hub": 1}, "name": "hub"}]}),
        ("admin", {"shardCollection": "full.parcels", "key": {"hub": 1}}),
    ):
        name, reply = next(iter(command)), client[database].command(command, check=False)
        print(name, reply.get("code", "ok"), reply.get("codeName", ""), reply.get("errmsg", ""))
        if not reply["ok"] and reply["code"] != OUT_OF_DISK_SPACE:
            violations.append(f"{name} failed with code {reply['code']}")
    return f"{', '.join(violations)}; expected {OUT_OF_DISK_SPACE}" if violations else None


def check_full_disk():
    deployment = Deployment(shard_count=2, balancer_enabled=False)
    disk_directory = os.path.join(deployment.root, "disk")
    os.mkdir(disk_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", disk_directory], check=True)
    for member in deployment.sets["shard1"]:
        member.data_directory = os.path.join(disk_directory, member.name)
    with deployment:
        try:
            return check_commands(deployment.connect(), disk_directory)
        finally:
            subprocess.run(["umount", "--lazy", disk_directory], check=False)


run_case(check_full_disk)
