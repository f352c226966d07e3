"""K10, K11: after a lost majority, a second archiver that was behind fills the first one's gap.
roll-forward then joins the abandoned history and the new one.
--control has no second archiver.
"""

import os
import signal
import time
from contextlib import ExitStack

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, wait_until
from recovery_support import accept_lost_entries


def check_roll_forward():
    with (
        Deployment() as deployment,
        Archiver(deployment, BASE_PORT + 90) as first,
        ExitStack() as stack,
    ):
        accounts = deployment.connect().ravelo.accounts
        accounts.insert_one({"_id": 0, "balance": 1, "padding": "x" * 2000})
        first.wait_for_present()
        second = stack.enter_context(Archiver(deployment, BASE_PORT + 91))
        backup = take_backup(deployment)
        second.wait_for_present()
        primary, follower, survivor = deployment.wait_for_members("shard0")
        # The host of the survivor and of the second archiver is paused.
        second.stop() if IS_CONTROL else second.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        survivor.stop()
        time.sleep(1.5)
        accounts.insert_one({"_id": "lost"})
        first.wait_for_present()
        for member in primary, follower:
            member.stop()
            member.remove_marker()
            member.remove_data()
        for member in primary, follower, survivor:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        wait_until(lambda: "archive_gap" in first.read_log(), "archive_gap")
        if not IS_CONTROL:
            second.process.send_signal(signal.SIGCONT)
            second.wait_for_present()
        accounts.update_one({"_id": 0}, {"$set": {"balance": 2}})
        first.wait_for_present()
        output = os.path.join(deployment.root, "rolled")
        result = roll_forward(backup, first.archive_directory, output)
        print("exit", result.returncode, result.stderr[-300:])
        if result.returncode != 0:
            return None

        def remove_padding(documents):
            return [
                {name: value for name, value in document.items() if name != "padding"}
                for document in documents
            ]

        rolled, live = (
            remove_padding(read_backup_documents(output)),
            remove_padding(accounts.find()),
        )
        if rolled != live:
            return f"roll-forward exited with 0 and holds {rolled}; the cluster holds {live}"


run_case(check_roll_forward)
