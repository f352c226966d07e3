"""R18, C8: after `recover-config --discard SHARD`, a shard that had committed a transaction with
the lost one cannot drop its last collection.

Trigger: the participant loses its disks between its prepare and the decision's arrival, and the
config service is lost too. Expected: the drop succeeds after the recovery.
--control loses the participant after the commit has ended.
"""

import concurrent.futures
import signal
import time

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import reboot_set, remove_data, restart_router


def is_prepared(client):
    transactions = client.admin.command("listTransactions")["transactions"]
    return any(transaction["state"] == "prepared" for transaction in transactions)


def check_drop():
    with Deployment(2, 1, balancer_enabled=False, election_timeout_ms=2000) as deployment:
        client = deployment.connect()
        for name, shard in (("debits", "shard0"), ("credits", "shard1")):
            client.admin.command("shardCollection", f"bank.{name}", key={"_id": 1})
            client.admin.command("moveChunk", f"bank.{name}", find={"_id": 0}, to=shard)
        backup_directory = take_backup(deployment)
        followers = deployment.wait_for_members("shard0")[1:]
        session = client.start_session()
        session.start_transaction()
        client.bank.debits.insert_one({"_id": "debit"}, session=session)
        client.bank.credits.insert_one({"_id": "credit"}, session=session)
        if IS_CONTROL:
            session.commit_transaction()
            time.sleep(1)
        # The pause only widens the interval between the prepare and the decision.
        for follower in followers:
            follower.process.send_signal(signal.SIGSTOP)
        commit = concurrent.futures.ThreadPoolExecutor().submit(session.commit_transaction)
        wait_until(lambda: IS_CONTROL or is_prepared(client), "the prepare", 10)
        time.sleep(0.2)
        for member in deployment.sets["shard1"]:
            member.stop()
        for follower in followers:
            follower.process.send_signal(signal.SIGCONT)
        commit.result()
        reboot_set(deployment, "config", remove_data)
        deployment.run(
            "recover-config", "--backup", backup_directory, "--discard", "shard1", "--yes"
        )
        client = restart_router(deployment)
        reply = client.bank.command("drop", "debits", maxTimeMS=30_000, check=False)
        return None if reply["ok"] else f"the drop fails with {reply['code']}: {reply['errmsg']}"


run_case(check_drop)
