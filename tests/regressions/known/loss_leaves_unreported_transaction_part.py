"""A shard loses its half of a transfer. The command that ends the loss leaves the other half, and
does not name it.

Expected: both halves or neither, or an output that names the remaining document.
--restore resets the shard and loads an earlier backup, instead of accept-loss.
--control transfers before the backup, and before the surviving member stops.
"""

import sys

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import (
    reboot_set,
    reset_shard,
    restore_shard,
    wait_for_consent_or_election,
    wait_for_replication,
    wait_until_serving,
)


def check_transfer():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        payers, payees = client.sales.payers, client.depot.payees
        for collection, shard_name in ((payers, "shard0"), (payees, "shard1")):
            client.admin.command(
                "enableSharding", collection.database.name, primaryShard=shard_name
            )
            collection.insert_one({"_id": "account17", "balance": 100})

        def transfer_amount(session):
            for collection, amount in ((payers, -10), (payees, 10)):
                update = {"$inc": {"balance": amount}}
                collection.update_one({"_id": "account17"}, update, session=session)

        def run_transfer():
            with client.start_session() as session:
                session.with_transaction(transfer_amount)
            # Waits for the participant's commit.
            payees.find_one()

        if IS_CONTROL:
            run_transfer()
        backup_directory = take_backup(deployment)
        primary, survivor, _ = deployment.wait_for_members("shard1")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        if not IS_CONTROL:
            run_transfer()
        if "--restore" in sys.argv:
            reset_shard(deployment, "shard1")
            result = restore_shard(deployment, "shard1", backup_directory)
        else:
            reboot_set(deployment, "shard1", lambda node: node is survivor or node.remove_data())
            assert wait_for_consent_or_election(deployment, "shard1"), "shard1 needed no consent"
            result = deployment.run("accept-loss", "shard1", "--yes")
        assert wait_until_serving(payees)
        balances = [collection.find_one()["balance"] for collection in (payers, payees)]
        if sum(balances) == 200 or "account17" in result.stdout + result.stderr:
            return None
        return f"the balances are {balances}, and the command printed: {result.stdout}"


run_case(check_transfer)
