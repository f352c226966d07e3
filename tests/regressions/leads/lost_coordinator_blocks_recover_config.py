"""R18, X14: `recover-config --discard SHARD` cannot succeed if the lost shard was coordinating a
commit.

Trigger: the config service and one shard lose their disks while another shard has prepared one of
that shard's transactions. The operator follows "A lost config service".
Expected: the command succeeds and the intact collection is readable, or it fails with a message
that names the transaction, so that the operator can decide it.
--control loses the shard just before the commit.
"""

import contextlib
import signal
import subprocess
import threading

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from recovery_support import reboot_set, remove_data, restart_router

RECOVERY_TIMEOUT_S = 75


def list_transactions(client):
    return client.admin.command("listTransactions", check=False).get("transactions", [])


def lose_coordinator(deployment, client):
    followers = deployment.wait_for_members("shard1")[1:]
    session = client.start_session()
    session.start_transaction()
    client.bank.debits.insert_one({"_id": "debit"}, session=session)
    client.bank.credits.insert_one({"_id": "credit"}, session=session)

    def commit_transaction():
        with contextlib.suppress(PyMongoError):
            session.commit_transaction()

    # The pause only widens the interval between the prepare and the decision.
    for follower in followers:
        follower.process.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        threading.Thread(target=commit_transaction, daemon=True).start()
        wait_until(
            lambda: any(entry["state"] == "prepared" for entry in list_transactions(client)),
            "the prepare",
            10,
        )
    for member in deployment.sets["shard1"]:
        member.stop()
        member.remove_marker()
        member.remove_data()
    return session


def read_accounts(client):
    return client.bank.command("find", "accounts", maxTimeMS=3000, check=False)


def check_recovery():
    with Deployment(2, 2, balancer_enabled=False, election_timeout_ms=2000) as deployment:
        client = deployment.connect(serverSelectionTimeoutMS=5000)
        for name, shard in (("accounts", "shard0"), ("credits", "shard0"), ("debits", "shard1")):
            client.admin.command("shardCollection", f"bank.{name}", key={"_id": 1})
            client.admin.command("moveChunk", f"bank.{name}", find={"_id": 0}, to=shard)
        client.bank.accounts.insert_one({"_id": "intact"})
        backup_directory = take_backup(deployment)
        lose_coordinator(deployment, client)  # Its end would abort the transaction.
        reboot_set(deployment, "config", remove_data)
        assert read_accounts(client)["ok"]
        arguments = ["--backup", backup_directory, "--discard", "shard1", "--yes"]
        try:
            result = deployment.run(
                "recover-config", *arguments, check=False, timeout=RECOVERY_TIMEOUT_S
            )
            outcome = f"exits with {result.returncode}: {result.stdout}{result.stderr}"
            if "transaction" in result.stderr.lower() and result.returncode != 0:
                print(outcome)
                return None
        except subprocess.TimeoutExpired as error:
            outcome = f"has not ended after {RECOVERY_TIMEOUT_S} s, with the output {error.output}"
        print("recover-config", outcome)
        replies = []
        for router in (client, restart_router(deployment, 1, serverSelectionTimeoutMS=5000)):
            try:
                if (reply := read_accounts(router))["ok"] and outcome.startswith("exits with 0"):
                    return None
                replies.append(reply.get("errmsg", "ok"))
                print(router.admin.command("listTransactions", check=False))
            except PyMongoError as error:
                replies.append(str(error)[:200])
        return f"recover-config {outcome}; the former and a restarted router answer {replies}"


run_case(check_recovery)
