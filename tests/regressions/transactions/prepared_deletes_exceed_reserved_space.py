"""Promises X9, D9: below its reserve, a shard admits only transactions that can finish in the space
that it keeps for their decisions, and reads go on.

Trigger: another program fills all disks of the participant shard1. A transaction deletes 3,000
documents there, whose keys are within the 64 KiB that the shard admits. The followers of the
coordinator pause, and meanwhile plain updates use up the ballast of shard1. The commit is
acknowledged, but its entry also has a change record for each delete and exceeds the reserved space,
so the documents stay locked. If the shard refuses the commit, the transaction is repeated with a
twentieth fewer deletes, so the test runs with nearly the largest one that the shard admits.
--control deletes 300 documents. Needs root.
"""

import os
import signal
import subprocess
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.environ["IS_IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])

DELETE_COUNT = 300 if IS_CONTROL else 3000
LABEL_BYTES = 200_000
OUT_OF_DISK_SPACE = 14031


def fill_disk(directory):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while True:
            try:
                filler.write(bytes(1 << 16))
            except OSError:
                time.sleep(0.005)


def is_update_refused(database):
    update = {"q": {"_id": 1}, "u": {"image": os.urandom(LABEL_BYTES)}}
    reply = database.command("update", "labels", updates=[update], maxTimeMS=300, check=False)
    return not reply["ok"]


def start_transaction(client, collection, delete_count):
    session = client.start_session()
    session.start_transaction()
    client.app.orders.insert_one({"_id": collection.name}, session=session)
    collection.delete_many({"_id": {"$lt": delete_count}}, session=session)
    return session


def find_admitted_count(client):
    """Returns the number of deletes in the first transaction that commits."""
    delete_count = DELETE_COUNT
    while delete_count >= 300:
        try:
            start_transaction(client, client.app.trial, delete_count).commit_transaction()
            return delete_count
        except OperationFailure as error:
            assert error.code == OUT_OF_DISK_SPACE, error
        assert client.app.trial.count_documents({}) == 5000, "a refused commit has deleted"
        delete_count -= delete_count // 20
    raise RuntimeError("the shard has refused a transaction of 300 deletes")


def check_reads(deployment):
    client = deployment.connect(retryReads=False, retryWrites=False)
    database = client.app
    for name in ("orders", "scans", "trial", "labels"):
        shard_name = "shard0" if name == "orders" else "shard1"
        client.admin.command("shardCollection", f"app.{name}", key={"_id": 1})
        client.admin.command("moveChunk", f"app.{name}", find={"_id": 0}, to=shard_name)
    database.labels.insert_one({"_id": 1, "image": bytes(LABEL_BYTES)})
    for collection in (database.scans, database.trial):
        collection.insert_many({"_id": key} for key in range(5000))
    followers = deployment.wait_for_members("shard0")[1:]
    for member in deployment.sets["shard1"]:
        threading.Thread(target=fill_disk, args=(member.disk,), daemon=True).start()
    time.sleep(2)

    def list_states():
        transactions = client.admin.command("listTransactions")["transactions"]
        return [transaction["state"] for transaction in transactions]

    delete_count = find_admitted_count(client)
    print("the shard admits", delete_count, "deletes")
    wait_until(lambda: not list_states(), "the end of the trial transactions")
    session = start_transaction(client, database.scans, delete_count)
    for follower in followers:
        follower.process.send_signal(signal.SIGSTOP)
    commit = threading.Thread(target=session.commit_transaction)
    commit.start()
    wait_until(lambda: "prepared" in list_states(), "the prepare on shard1", timeout_s=10)
    wait_until(lambda: any(is_update_refused(database) for _ in range(50)), "an exhausted disk")
    for follower in followers:
        follower.process.send_signal(signal.SIGCONT)
    commit.join()
    assert database.orders.find_one({"_id": "scans"}), "the transaction has not committed"

    reply = database.command("count", "scans", maxTimeMS=15_000, check=False)
    if reply["ok"]:
        assert reply["n"] == 5000 - delete_count, reply
        return None
    return f"the transaction is still {list_states()}, and a count failed: {reply['errmsg']}"


def check_exhausted_disks():
    deployment = Deployment(shard_count=2, balancer_enabled=False, election_timeout_ms=3000)
    for member in deployment.sets["shard1"]:
        member.disk = os.path.join(deployment.root, f"{member.name}.disk")
        member.data_directory = os.path.join(member.disk, "data")
        os.mkdir(member.disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", member.disk], check=True)
    with deployment:
        try:
            return check_reads(deployment)
        finally:
            for member in deployment.sets["shard1"]:
                subprocess.run(["umount", "--lazy", member.disk], check=False)


run_case(check_exhausted_disks)
