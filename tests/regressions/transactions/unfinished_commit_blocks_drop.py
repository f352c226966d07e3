"""Promise D9 and docs/storage.md: on an exhausted disk, the rest of the ballast is kept for changes
of the catalog, so a drop can free space.

Trigger: another program fills the disks of shard0, which coordinates transactions over two shards.
They use up its ballast. Every transaction has ended on both shards, but shard0 cannot log the
removal of its last UnfinishedCommit records, and the drop of its last collection waits for that.
--control makes the same writes without transactions. Needs root.
"""

import os
import subprocess
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

OUT_OF_DISK_SPACE = 14031
LABEL_BYTES = 20_000


def fill_disk(directory):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while True:
            try:
                filler.write(bytes(1 << 16))
            except OSError:
                time.sleep(0.005)


def write_documents(client, session):
    label = {"image": os.urandom(LABEL_BYTES)}
    client.app.labels.replace_one({"_id": 1}, label, session=session)
    client.app.orders.insert_one({}, session=session)


def write_until_refusal(client):
    with client.start_session() as session:
        for _ in range(10_000):
            try:
                if IS_CONTROL:
                    write_documents(client, session)
                    continue
                with session.start_transaction():
                    write_documents(client, session)
            except OperationFailure as error:
                if error.code == OUT_OF_DISK_SPACE:
                    return
                if not error.has_error_label("TransientTransactionError"):
                    raise
    raise RuntimeError("10,000 writes did not exhaust the disks")


def check_drop(deployment):
    client = deployment.connect(retryWrites=False)
    for name, shard_name in (("app.labels", "shard0"), ("app.orders", "shard1")):
        client.admin.command("shardCollection", name, key={"_id": 1})
        client.admin.command("moveChunk", name, find={"_id": 0}, to=shard_name)
    client.app.labels.insert_one({"_id": 1, "image": bytes(LABEL_BYTES)})
    for member in deployment.sets["shard0"]:
        threading.Thread(target=fill_disk, args=(member.disk,), daemon=True).start()
    time.sleep(2)
    write_until_refusal(client)
    time.sleep(2)
    transactions = client.admin.command("listTransactions")["transactions"]
    assert not transactions, f"transactions are still open: {transactions}"
    reply = client.app.command("drop", "labels", maxTimeMS=20_000, check=False)
    if reply["ok"]:
        return None
    return f"the drop failed with code {reply['code']}: {reply['errmsg']}"


def check_exhausted_disks():
    deployment = Deployment(shard_count=2, balancer_enabled=False)
    for member in deployment.sets["shard0"]:
        member.disk = os.path.join(deployment.root, f"{member.name}.disk")
        member.data_directory = os.path.join(member.disk, "data")
        os.mkdir(member.disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", member.disk], check=True)
    with deployment:
        try:
            return check_drop(deployment)
        finally:
            for member in deployment.sets["shard0"]:
                subprocess.run(["umount", "--lazy", member.disk], check=False)


run_case(check_exhausted_disks)
