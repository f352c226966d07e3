"""The retry of an applied $inc without the shard key gets n: 0 and a writeErrors entry (14031),
which means "not applied".

The members of shard1 share a tmpfs (private mount namespace; needs root) that another program
fills. `--control` does not fill it.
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


def check_retry(client, directory, finished):
    database, collection = client.tracking, client.tracking.shipments
    client.admin.command("enableSharding", "tracking", primaryShard="shard0")
    client.admin.command("shardCollection", "tracking.shipments", key={"_id": 1})
    client.admin.command(
        "moveRange", "tracking.shipments", min={"_id": SHARD1_KEY}, toShard="shard1"
    )
    collection.insert_many(
        [{"_id": key, "n": 0, "is_old": True, "pad": bytes(200_000)} for key in (0, SHARD1_KEY)]
    )
    collection.insert_one({"_id": SHARD1_KEY + 1, "code": "A1", "n": 0})
    session = client.start_session()
    command = {
        "update": "shipments",
        "updates": [{"q": {"code": "A1"}, "u": {"$inc": {"n": 1}}}],
        "txnNumber": Int64(1000),
    }
    if database.command(command, session=session)["n"] != 1:
        raise RuntimeError("the first attempt matched no document")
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
    reply = database.command(command, session=session, check=False)
    value = collection.find_one({"code": "A1"})["n"]
    if reply["ok"] and reply["n"] != 1:
        return (
            f"the document has n={value}, but the retry got ok=1 n={reply['n']} "
            f"writeErrors={reply.get('writeErrors')}"
        )
    return None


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
            return check_retry(client, directory, finished)
        finally:
            finished.set()
            cluster.run("stop", check=False)
            for mount_point in reversed(mount_points):
                subprocess.run(["umount", "--lazy", mount_point])


run_case(check_full_disk)
