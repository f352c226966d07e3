"""E9, W6: the retry of an applied write fails with code 14031, which means "not applied".

An `updateOne` by key is applied. Its shard's disks are then exhausted, and the write is retried, as
after a lost reply. Expected: the first reply, or code 262. Got: code 14031. The control has free
space.

With --stale-router, the write has no shard key, and its document is on a healthy shard. The range
moves, and the write is retried through a router that has not learned of that.

With --batch, an unordered insert has two documents. The global index entry of the first is on a
shard below its disk reserve, and the second is inserted, so the command fails with code 262 as
documented. A move then puts both keys on one shard, and the retry fails with code 14031.

The controls of these two omit the move. Needs root, for a tmpfs in a private mount namespace.
"""

import itertools
import os
import subprocess
import sys
import threading

from bson import Int64
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

HAS_STALE_ROUTER = "--stale-router" in sys.argv


def is_refused_for_space(reply):
    return reply.get("writeErrors", [reply])[0].get("code") == 14031


def move_range(client, key, shard):
    client.admin.command("moveChunk", "app.shipments", find={"_id": key}, to=shard)


def fill_disk(directory, finished):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not finished.wait(0.01):
            try:
                while True:
                    filler.write(bytes(1 << 16))
            except OSError:
                pass


def retry_update(deployment, disk_directory, finished):
    """Returns the replies to the write and to its retry."""
    writer, administrator = deployment.connect(0), deployment.connect(1, retryWrites=False)
    move_range(administrator, 0, "shard2")
    writer.app.shipments.insert_many(
        [{"_id": -1, "reference": 7}, {"_id": 1, "pad": bytes(20_000)}]
    )
    with writer.start_session() as session:
        query = {"reference": 7} if HAS_STALE_ROUTER else {"_id": 1}
        update = {"q": query, "u": {"$inc": {"count": 1}}}
        options = {"updates": [update], "txnNumber": Int64(1), "session": session, "check": False}
        first_reply = writer.app.command("update", "shipments", **options)
        if IS_CONTROL and not HAS_STALE_ROUTER:
            return first_reply, writer.app.command("update", "shipments", **options)
        if HAS_STALE_ROUTER and not IS_CONTROL:
            move_range(administrator, -1, "shard1")
        threading.Thread(target=fill_disk, args=(disk_directory, finished), daemon=True).start()

        def is_exhausted():
            update = {"q": {"_id": 1}, "u": {"$set": {"pad": os.urandom(20_000)}}}
            reply = administrator.app.command(
                "update", "shipments", updates=[update], maxTimeMS=1500, check=False
            )
            return reply.get("code") == 14031

        wait_until(lambda: any(is_exhausted() for _ in range(20)), "shard2's exhaustion", 150)
        return first_reply, writer.app.command("update", "shipments", **options)


def retry_batch(deployment, disk_directory, _):
    client = deployment.connect(retryWrites=False)
    move_range(client, 0, "shard1")
    index = {"key": {"reference": 1}, "name": "reference", "global": True}
    client.app.command("createIndexes", "shipments", indexes=[index])
    state = os.statvfs(disk_directory)
    with open(f"{disk_directory}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, state.f_bavail * state.f_frsize - (45 << 20))
    references = itertools.count(1)

    def find_refused_reference():
        reference = next(references)
        document = {"_id": -1 - reference, "reference": reference}
        reply = client.app.command("insert", "shipments", documents=[document], check=False)
        return reference if is_refused_for_space(reply) else None

    reference = wait_until(find_refused_reference, "a value whose entry is on shard2")
    with client.start_session() as session:
        options = {"ordered": False, "txnNumber": Int64(1), "session": session, "check": False}
        options["documents"] = [{"_id": -1, "reference": reference}, {"_id": 1}]
        first_reply = client.app.command("insert", "shipments", **options)
        if client.app.shipments.find_one({"_id": 1}) is None:
            raise RuntimeError(f"the first attempt applied nothing: {first_reply}")
        if not IS_CONTROL:
            move_range(client, 0, "shard0")
        return first_reply, client.app.command("insert", "shipments", **options)


def check_retry():
    deployment, finished = Deployment(3, 2, balancer_enabled=False), threading.Event()
    disk_directory = os.path.join(deployment.root, "disk")
    os.mkdir(disk_directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk_directory], check=True)
    for member in deployment.sets["shard2"]:
        member.data_directory = os.path.join(disk_directory, member.name)
    with deployment:
        try:
            client = deployment.connect(1)
            client.admin.command("shardCollection", "app.shipments", key={"_id": 1})
            client.admin.command("split", "app.shipments", middle={"_id": 0})
            move_range(client, -1, "shard0")
            retry_write = retry_batch if "--batch" in sys.argv else retry_update
            first_reply, reply = retry_write(deployment, disk_directory, finished)
        finally:
            finished.set()
            subprocess.run(["umount", "--lazy", disk_directory], check=False)
    if reply.get("code") == 14031:
        first_result = {name: first_reply.get(name) for name in ("ok", "n", "code")}
        return (
            f"the first attempt changed a document and got {first_result}; its retry failed with "
            f"code 14031 and the labels {reply.get('errorLabels')}"
        )
    return None


run_case(check_retry)
