"""K1, K4, X4: a backup that runs during a shard's recovery from a lost majority exits with 0, and
holds half of a transaction: a state that the cluster never had.

Trigger: the survivor was down when the backup chose its cut, so it accepts the hold's renewal as a
new hold. After accept-loss it captures its older state as the cut, and the backup copies the
remaining documents from there. Expected: the backup fails, or is one state. `--control` keeps the
survivor running until the loss.
"""

import glob
import os
import signal
import subprocess
import time

from archive_support import read_backup_documents
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import accept_survivor, pause_when, reboot_set, wait_for_replication

DOCUMENT_COUNT = 20_000
ACCOUNT_IDS = (0, DOCUMENT_COUNT - 1)
# Above the interval at which a backup renews its holds.
CONSENT_DELAY_S = 8


def check_backup():
    with Deployment(shard_count=1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        accounts = client.bank.accounts
        accounts.insert_many(
            {"_id": key, "balance": 0, "label": os.urandom(1000)} for key in range(DOCUMENT_COUNT)
        )
        primary, survivor, _ = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, survivor)
        if not IS_CONTROL:
            survivor.stop(signal.SIGTERM)
        with client.start_session() as session, session.start_transaction():
            for key, amount in zip(ACCOUNT_IDS, (100, -100), strict=True):
                accounts.update_one({"_id": key}, {"$inc": {"balance": amount}}, session=session)

        directory = os.path.join(deployment.root, "backup")
        command = [WAYBILL, "backup", *deployment.target_arguments, "--output", directory]
        process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)
        try:
            pause_when(process, lambda: any(map(os.path.getsize, glob.glob(f"{directory}/coll*"))))
            assert process.poll() is None, "the backup ended before the loss"
            reboot_set(
                deployment, "shard0", lambda member: member is survivor or member.remove_data()
            )
            process.send_signal(signal.SIGCONT)
            time.sleep(CONSENT_DELAY_S)
            accept_survivor(deployment, survivor)
            error_output = process.communicate(timeout=120)[1]
        finally:
            process.kill()
        if process.returncode != 0:
            print(f"the backup failed: {error_output.splitlines()[-1]}")
            return None
        balances = [
            document["balance"]
            for document in read_backup_documents(directory)
            if document["_id"] in ACCOUNT_IDS
        ]
        if sum(balances) != 0:
            return f"the backup exited with 0, and has the balances {balances}"
        return None


run_case(check_backup)
