"""A router acknowledges a transaction of two shards. The members of the second shard then reboot
on copies of their disks from before it. The config members are down meanwhile.

Expected: the router's evidence makes the set wait for accept-loss, as after any other write.
--control makes that shard the coordinator.
"""

import signal

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import reboot_set, restore_data, save_data, wait_for_consent_or_election


def check_participant():
    with Deployment(shard_count=2, balancer_enabled=False, election_timeout_ms=3000) as deployment:
        client = deployment.connect()
        accounts = client.ravelo.accounts
        client.admin.command("shardCollection", accounts.full_name, key={"_id": 1})
        client.admin.command("split", accounts.full_name, middle={"_id": 1})
        for key in (0, 1):
            accounts.insert_one({"_id": key, "balance": 100})
            client.admin.command(
                "moveChunk", accounts.full_name, find={"_id": key}, to=f"shard{key}"
            )
        accounts.count_documents({})
        for member in deployment.sets["config"]:
            member.stop()
        # A restart would begin another term, which is evidence too.
        for member in deployment.sets["shard1"]:
            member.process.send_signal(signal.SIGSTOP)
            save_data(member)
            member.process.send_signal(signal.SIGCONT)

        def transfer_amount(session):
            for key in (1, 0) if IS_CONTROL else (0, 1):
                update = {"$inc": {"balance": 10 if key else -10}}
                accounts.update_one({"_id": key}, update, session=session)

        with client.start_session() as session:
            session.with_transaction(transfer_amount)
        reboot_set(deployment, "shard1", restore_data)
        reboot_set(deployment, "config")
        if not wait_for_consent_or_election(deployment, "shard1"):
            return f"shard1 resumes without consent: {list(accounts.find())}"


run_case(check_participant)
