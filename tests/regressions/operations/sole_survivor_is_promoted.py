"""Two members of the named set are lost with their addresses.

Expected: force-members makes the third serve with two new members, and can be repeated. It is
refused while a second member runs. A backup then has every document. The lost members are retired
when they return.
"""

import sys

from archive_support import read_backup_documents, take_backup
from deployment import Deployment
from harness import run_case, wait_until
from recovery_support import restart_router, wait_for_replication

SET_NAME = sys.argv[1]
DOCUMENT_COUNT = 1000


def case():
    # The new members need a snapshot, because the log is too short.
    with Deployment(log_window_bytes="256KiB", max_replay_bytes="1MiB") as deployment:
        items = deployment.connect().app.items
        items.insert_many({"_id": index, "label": "x" * 5000} for index in range(DOCUMENT_COUNT))
        primary, survivor, follower = deployment.wait_for_members(SET_NAME)
        wait_for_replication(deployment, primary, survivor)
        added = [deployment.add_member(SET_NAME, f"{SET_NAME}-{index}").start() for index in (3, 4)]
        for member in added:
            wait_until(member.is_listening, f"{member.name} to listen")
        members = ",".join(f"{member.name}={member.address}" for member in added)
        command = ["force-members", SET_NAME, "--keep", survivor.name, "--with", members]
        primary.stop()
        assert "runs too" in deployment.run(*command, "--yes", check=False).stderr
        follower.stop()
        assert "cancelled" in deployment.run(*command, check=False).stderr
        for _ in range(2):
            deployment.run(*command, "--yes")
        deployment.sets[SET_NAME] = [survivor, *added]
        deployment.wait_for_members(SET_NAME)
        deployment.write_settings()
        if (count := len(list(read_backup_documents(take_backup(deployment))))) != DOCUMENT_COUNT:
            return f"the backup has {count} documents"
        items.insert_one({"_id": "later"})

        for member in (primary, follower):
            member.start()
        for member in (primary, follower):
            wait_until(lambda member=member: "member_retired" in member.read_log(), "a retirement")
        survivor.stop()
        count = restart_router(deployment).app.items.count_documents({})
        return count != DOCUMENT_COUNT + 1 and f"{count} documents remain"


run_case(case)
