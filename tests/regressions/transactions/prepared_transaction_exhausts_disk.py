"""Promises X9, D9: a prepared transaction can finish on a full disk, and reads go on.

Trigger: another program fills the disks of both followers of the participant shard1. Its primary
has space, so it admits transactions of any size. The prepare of one fits into the followers'
ballast, but its commit entry does not. That commit is acknowledged, and its locks stay until an
operator frees space: no read of its documents, no scan and no drop of the collection succeeds.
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

# In each round, either a prepare or a commit entry is the last that fits.
ROUND_COUNT = 6


def fill_disk(directory, is_stopped):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not is_stopped.wait(0.005):
            try:
                while True:
                    filler.write(bytes(1 << 16))
            except OSError:
                pass
    os.remove(f"{directory}/filler")


def write_documents(client, number, session):
    client.app.orders.insert_one({"_id": number}, session=session)
    label = {"image": os.urandom(200_000 + 10_000 * (number % 7))}
    client.app.labels.replace_one({"_id": "changed"}, label, session=session)


def write_until_refusal(client, first_number):
    """Returns the number of the first write that fails."""
    for number in range(first_number, first_number + 2000):
        try:
            with client.start_session() as session:
                if IS_CONTROL:
                    write_documents(client, number, session)
                    continue
                with session.start_transaction():
                    write_documents(client, number, session)
        except OperationFailure as error:
            print(f"write {number} failed with code {error.code}: {str(error)[:110]}")
            return number
    raise RuntimeError("2000 writes did not exhaust the disks")


def list_failed_requests(client):
    requests = {
        "find by _id": {"find": "labels", "filter": {"_id": "changed"}},
        "count": {"count": "labels"},
        "snapshot read": {"find": "labels", "limit": 1, "readConcern": {"level": "snapshot"}},
        "drop": {"drop": "labels"},
    }
    if not client.admin.command("listTransactions")["transactions"]:
        del requests["drop"]
    failures = []
    for name, command in requests.items():
        reply = client.app.command({**command, "maxTimeMS": 3000}, check=False)
        if not reply["ok"]:
            failures.append(f"{name} failed with code {reply['code']}")
    return failures


def run_rounds(deployment):
    client = deployment.connect(retryReads=False, retryWrites=False)
    for name, shard_name in (("app.orders", "shard0"), ("app.labels", "shard1")):
        client.admin.command("shardCollection", name, key={"_id": 1})
        client.admin.command("moveChunk", name, find={"_id": 0}, to=shard_name)
    client.app.labels.insert_one({"_id": "changed", "image": bytes(270_000)})
    number = 0
    for _ in range(ROUND_COUNT):
        members = deployment.wait_for_members("shard1")
        is_stopped = threading.Event()
        fillers = [
            threading.Thread(target=fill_disk, args=(member.disk, is_stopped), daemon=True)
            for member in members[1:]
        ]
        for filler in fillers:
            filler.start()
        time.sleep(2)
        number = write_until_refusal(client, number) + 1
        time.sleep(2)
        transactions = client.admin.command("listTransactions")["transactions"]
        if failures := list_failed_requests(client):
            states = [transaction["state"] for transaction in transactions]
            return f"with transactions in the states {states}: {'; '.join(failures)}"
        is_stopped.set()
        for filler in fillers:
            filler.join()
        time.sleep(2)
    return None


def check_exhausted_disks():
    deployment = Deployment(shard_count=2, balancer_enabled=False)
    for member in deployment.sets["shard1"]:
        member.disk = os.path.join(deployment.root, f"{member.name}.disk")
        member.data_directory = os.path.join(member.disk, "data")
        os.mkdir(member.disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", member.disk], check=True)
    with deployment:
        try:
            return run_rounds(deployment)
        finally:
            for member in deployment.sets["shard1"]:
                subprocess.run(["umount", "--lazy", member.disk], check=False)


run_case(check_exhausted_disks)
