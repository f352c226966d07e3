"""insert, update and delete commands fail as a whole with 14031, which means "not applied", after
some of their statements were applied.

The members of shard1 share a tmpfs (private mount namespace; needs root) that another program
fills. `--control` does not fill it. `retryable` sends the insert and the update with a `txnNumber`,
as drivers do by default.
"""

import os
import shutil
import subprocess
import sys
import threading

from bson import Int64
from harness import IS_CONTROL, Cluster, run_case, wait_until

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

SHARD1_KEY = 1000


def fill_disk(directory, finished):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not finished.wait(0.01):
            try:
                while True:
                    filler.write(bytes(1 << 16))
            except OSError:
                pass


def check_commands(client, directory, finished):
    database, collection = client.tracking, client.tracking.shipments
    client.admin.command("enableSharding", "tracking", primaryShard="shard0")
    client.admin.command("shardCollection", "tracking.shipments", key={"_id": 1})
    client.admin.command(
        "moveRange", "tracking.shipments", min={"_id": SHARD1_KEY}, toShard="shard1"
    )
    collection.insert_many(
        [{"_id": key, "n": 0, "is_old": True, "pad": bytes(200_000)} for key in (0, SHARD1_KEY)]
    )
    if not IS_CONTROL:
        threading.Thread(target=fill_disk, args=(directory, finished), daemon=True).start()

        def is_exhausted():
            update = {"q": {"_id": SHARD1_KEY}, "u": {"$set": {"pad": os.urandom(200_000)}}}
            return (
                database.command(
                    "update", "shipments", updates=[update], maxTimeMS=1500, check=False
                ).get("code")
                == 14031
            )

        wait_until(is_exhausted, "shard1 to use up its ballast")
    cases = [
        (
            {"insert": "shipments", "documents": [{"_id": 1}, {"_id": SHARD1_KEY + 1}]},
            lambda: collection.find_one({"_id": 1}),
        ),
        (
            {
                "update": "shipments",
                "updates": [
                    {"q": {"_id": key}, "u": {"$inc": {"n": 1}}} for key in (0, SHARD1_KEY)
                ],
            },
            lambda: collection.find_one({"_id": 0})["n"],
        ),
        (
            {"delete": "shipments", "deletes": [{"q": {"is_old": True}, "limit": 0}]},
            lambda: not collection.find_one({"_id": 0}),
        ),
    ]
    violations = []
    for number, (command, is_applied) in enumerate(cases, 1):
        if "retryable" in sys.argv and "delete" not in command:
            command["txnNumber"] = Int64(1000 + number)
        reply = database.command(command, check=False)
        print(
            {
                name: value
                for name, value in reply.items()
                if name not in ("$clusterTime", "operationTime")
            }
        )
        is_retryable = reply.get("errorLabels") == ["RetryableWriteError"]
        if (reply.get("code") == 14031 or not (reply["ok"] or is_retryable)) and is_applied():
            violations.append(next(iter(command)))
    return (
        f"{violations} changed shard0, but failed without a count or a retryable label"
        if violations
        else None
    )


def check_full_disk():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        members = cluster.wait_for_members("shard1")
        directory, finished = f"{cluster.root}/disk", threading.Event()
        os.mkdir(directory)
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=160m,mode=700", "tmpfs", directory], check=True
        )
        mount_points = [directory]
        try:
            for member in members:
                cluster.run("stop-node", member["name"])
                shutil.copytree(member["data_directory"], f"{directory}/{member['name']}")
                subprocess.run(
                    ["mount", "--bind", f"{directory}/{member['name']}", member["data_directory"]],
                    check=True,
                )
                mount_points.append(member["data_directory"])
                cluster.start_node(member)
                cluster.wait_for_members("shard1")
            client = cluster.connect()
            return check_commands(client, directory, finished)
        finally:
            finished.set()
            cluster.run("stop", check=False)
            for mount_point in reversed(mount_points):
                subprocess.run(["umount", "--lazy", mount_point])


run_case(check_full_disk)
