"""A write that a backup holds is applied a second time if it is retried after `restore --shard`.

Expected: the retry is refused, and the session's next write is applied.
--moved: the shard is not reset, but loses the move that brought it the range.
--rolled: the write follows the backup, and is in its roll-forward.
--control does not lose the shard.
"""

import os
import sys

from archive_support import Archiver, roll_forward, take_backup
from bson import Int64, MinKey
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from recovery_support import (
    lose_majority,
    reset_shard,
    restore_shard,
    wait_for_replication,
    wait_until_serving,
)

INCOMPLETE_TRANSACTION_HISTORY = 217


def check_retry():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        accounts = client.ravelo.accounts
        first_owner = "shard1" if "--moved" in sys.argv else "shard0"
        client.admin.command("enableSharding", "ravelo", primaryShard=first_owner)
        client.admin.command("shardCollection", accounts.full_name, key={"_id": 1})
        accounts.insert_one({"_id": 0, "balance": 0})
        session = client.start_session()

        def send_deposit(transaction_number):
            updates = [{"q": {"_id": 0}, "u": {"$inc": {"balance": 1}}}]
            command = {"update": "accounts", "updates": updates}
            command["txnNumber"] = Int64(transaction_number)
            client.ravelo.command(command, session=session)

        if "--rolled" in sys.argv:
            with Archiver(deployment, BASE_PORT + 99) as archiver:
                archiver.wait_for_present()
                base_directory = take_backup(deployment)
                send_deposit(10)
                archiver.wait_for_present()
            backup_directory = os.path.join(deployment.root, "rolled")
            result = roll_forward(base_directory, archiver.archive_directory, backup_directory)
            assert result.returncode == 0, result.stderr
        else:
            send_deposit(10)
            backup_directory = take_backup(deployment)

        if "--moved" in sys.argv and not IS_CONTROL:
            primary, survivor, _ = deployment.wait_for_members("shard0")
            wait_for_replication(deployment, primary, survivor)
            survivor.stop()
            client.admin.command(
                "moveRange", accounts.full_name, min={"_id": MinKey()}, toShard="shard0"
            )
            lose_majority(deployment, survivor)
        elif not IS_CONTROL:
            reset_shard(deployment, "shard0")
        if not IS_CONTROL:
            assert restore_shard(deployment, "shard0", backup_directory).returncode == 0
        assert wait_until_serving(accounts)
        assert accounts.find_one()["balance"] == 1
        try:
            send_deposit(10)
        except OperationFailure as error:
            assert error.code == INCOMPLETE_TRANSACTION_HISTORY, error
        send_deposit(11)
        balance = accounts.find_one()["balance"]
        return balance != 2 and f"two deposits and a retry left balance={balance}"


run_case(check_retry)
