"""R18, X14: `recover-config --discard` leaves a transaction of the lost shard to the operator.

Trigger: the config service and a commit's coordinator lose their disks. The other shard has
prepared writes to an intact collection, and to one that is discarded with the lost shard.
Expected: the command succeeds, the transaction is in the state decisionLost, and the operator's
commit applies its write to the intact collection. An abort must not be presumed, because the client
may have been told of a commit.
"""

import contextlib
import signal
import threading

from archive_support import take_backup
from bson import MinKey
from deployment import Deployment
from harness import run_case, wait_until
from pymongo.errors import PyMongoError
from recovery_support import reboot_set, remove_data, restart_router


def find_transaction(client, state):
    transactions = client.admin.command("listTransactions", check=False).get("transactions", [])
    return next((entry for entry in transactions if entry["state"] == state), None)


def commit_transaction(session):
    with contextlib.suppress(PyMongoError):
        session.commit_transaction()


def check_recovery():
    with Deployment(2, 2, balancer_enabled=False, election_timeout_ms=2000) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "bank", primaryShard="shard0")
        client.bank.accounts.insert_one({"_id": "intact"})
        client.admin.command("shardCollection", "bank.transfers", key={"_id": 1})
        client.admin.command("split", "bank.transfers", middle={"_id": 0})
        client.admin.command("moveRange", "bank.transfers", min={"_id": MinKey()}, toShard="shard1")
        backup_directory = take_backup(deployment)

        followers = deployment.wait_for_members("shard1")[1:]
        session = client.start_session()
        session.start_transaction()
        for key in (-1, 1):
            client.bank.transfers.insert_one({"_id": key}, session=session)
        client.bank.accounts.insert_one({"_id": "prepared"}, session=session)
        # The pause only widens the interval between the prepare and the decision.
        for follower in followers:
            follower.process.send_signal(signal.SIGSTOP)
        threading.Thread(target=commit_transaction, args=(session,), daemon=True).start()
        wait_until(lambda: find_transaction(client, "prepared"), "the prepare", 10)
        # It is committed once a later write of that shard is.
        client.bank.accounts.insert_one({"_id": "later"})
        for node in [*deployment.sets["shard1"], deployment.routers[0]]:
            node.stop()
        reboot_set(deployment, "config", remove_data)

        discards = ["--discard", "shard1", "--discard", "bank.transfers"]
        result = deployment.run(
            "recover-config", "--backup", backup_directory, *discards, "--yes", check=False
        )
        if result.returncode != 0:
            return f"recover-config exits with {result.returncode}: {result.stderr}"
        # The new primary finds the transaction in its log, and asks the recovered config service.
        deployment.run("step-down", "shard0")
        client = restart_router(deployment, 1)
        lost = wait_until(lambda: find_transaction(client, "decisionLost"), "the lost decision")
        client.admin.command("resolveTransaction", lost["id"], shard="shard0", outcome="commit")
        state = client.bank.list_collection_names(), sorted(client.bank.accounts.distinct("_id"))
        return None if state == (["accounts"], ["intact", "later", "prepared"]) else str(state)


run_case(check_recovery)
