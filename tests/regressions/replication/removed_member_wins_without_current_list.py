"""A removed member takes part in an election whose voters have no source of the current members.

Usage: removed_member_wins_without_current_list.py shard0|config [--control]

Steps: the set's third member dies and is replaced. 100 documents are inserted, for `config`
into a new collection. The set stops. The removed member starts beside the two other original
members, and the successor, which has every write, starts 7 s later.
shard0: those two have disks from before the replacement, and the config service is paused for the
7 s. --control does not pause it.
config: those two have empty disks, and `config_members` still names the removed member. --control
updates it.

Expected (V2): all three members run, so the most complete log wins and the 100 documents exist.
Got: the removed member is elected, and routers serve the state from before the replacement without
an error. For shard0 they first find no primary, until the removed member is stopped.
"""

import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import (
    accept_lost_entries,
    call_or_none,
    restart_router,
    restore_data,
    save_data,
)

SET_NAME = "config" if "config" in sys.argv else "shard0"
DOCUMENT_COUNT = 100


def case():
    with Deployment() as deployment:
        database = deployment.connect().test
        # The later documents must change only the set under test.
        name = "other" if SET_NAME == "config" else "parcels"
        database[name].insert_one({"_id": 0})
        *survivors, removed = deployment.sets[SET_NAME]
        if SET_NAME == "shard0":
            for member in survivors:
                member.stop()
                save_data(member)
                member.start()
                deployment.wait_for_members(SET_NAME)
        removed.stop()
        successor = deployment.replace_member(removed, f"{SET_NAME}-3")
        database.parcels.insert_many({"is_new": True} for _ in range(DOCUMENT_COUNT))
        time.sleep(2)

        for member in (*survivors, successor):
            member.stop()
        paused_members = [] if IS_CONTROL or SET_NAME == "config" else deployment.sets["config"]
        for member in paused_members:
            member.process.send_signal(signal.SIGSTOP)
        removed.start()
        wait_until(lambda: removed.read_log().count("node_started") == 2, "the removed member")
        if IS_CONTROL:
            deployment.write_settings()
        for member in survivors:
            member.remove_marker()
            if SET_NAME == "config":
                member.remove_data()
            else:
                restore_data(member)
            member.start()
        time.sleep(7)
        for member in paused_members:
            member.process.send_signal(signal.SIGCONT)
        if "accept-loss" in removed.read_log():
            return "only an operator's consent prevents the election of the removed member"
        successor.start()
        accept_lost_entries(deployment, SET_NAME)

        collection = restart_router(deployment, timeoutMS=6000).test.parcels

        def count_documents():
            return call_or_none("count", lambda: collection.count_documents({"is_new": True}))

        if (document_count := count_documents()) is None:
            removed.stop()
            document_count = count_documents()
        status = deployment.run("status", check=False)
        print(status.stdout)
        if document_count != DOCUMENT_COUNT:
            return (
                f"expected {DOCUMENT_COUNT} documents, got {document_count}; cluster status exits "
                f"with {status.returncode}"
            )


run_case(case)
