"""Promise X4: a backup holds all of a transaction or none of it, and every stored document.

Trigger: backups beside transactions that update two accounts on different shards, each twice. No
node fails. A backup whose cut falls between the decision and a participant's commit entry exits
with 0, and lacks that participant's account, which was never deleted.
Expected: every backup holds all accounts, with the same total.
--control updates each account once.
"""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

from archive_support import read_backup_documents, take_backup
from harness import IS_CONTROL, Cluster, run_case, run_waybill

WRITER_COUNT = 8
BACKUP_COUNT = 20
ACCOUNT_IDS = set(range(-WRITER_COUNT, WRITER_COUNT + 1)) - {0}


def run_transfers(client, account_id, is_finished):
    accounts = client.bank.accounts

    def transfer(session):
        for key, amount in ((-account_id, -1), (account_id, 1)):
            accounts.update_one({"_id": key}, {"$inc": {"balance": amount}}, session=session)
            if not IS_CONTROL:
                accounts.update_one({"_id": key}, {"$inc": {"version": 1}}, session=session)

    with client.start_session() as session:
        while not is_finished.is_set():
            session.with_transaction(transfer)


def find_incomplete_backup(cluster):
    for number in range(BACKUP_COUNT):
        directory = take_backup(cluster, f"backup-{number}")
        accounts = read_backup_documents(directory)
        if len(accounts) != len(ACCOUNT_IDS) or sum(each["balance"] for each in accounts) != 0:
            return directory
    return None


def check_backups():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "bank.accounts", key={"_id": 1})
        client.admin.command("split", "bank.accounts", middle={"_id": 0})
        for key, shard_name in ((-1, "shard0"), (1, "shard1")):
            client.admin.command("moveChunk", "bank.accounts", find={"_id": key}, to=shard_name)
        client.bank.accounts.insert_many({"_id": key, "balance": 0} for key in ACCOUNT_IDS)
        is_finished = threading.Event()
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            writers = [
                pool.submit(run_transfers, client, key, is_finished)
                for key in range(1, WRITER_COUNT + 1)
            ]
            try:
                directory = find_incomplete_backup(cluster)
            finally:
                is_finished.set()
            for writer in writers:
                writer.result()
        assert set(client.bank.accounts.distinct("_id")) == ACCOUNT_IDS
        if directory is None:
            return None
        client.drop_database("bank")
        run_waybill("restore", *cluster.target_arguments, "--input", directory)
        accounts = list(client.bank.accounts.find())
        missing_ids = sorted(ACCOUNT_IDS - {each["_id"] for each in accounts})
        return (
            f"the restore of {os.path.basename(directory)} lacks the accounts {missing_ids}, and "
            f"the total is {sum(each['balance'] for each in accounts)} instead of 0"
        )


run_case(check_backups)
