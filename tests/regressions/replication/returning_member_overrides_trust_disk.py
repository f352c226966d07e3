#!/usr/bin/env python3
"""After trust-disk, a returning member takes over with the abandoned history and stops the other
two.

Steps: one member is down while the other two change primary twice and commit 20 writes. Then the
primary's host freezes and the other loses its disk. The operator starts the first member, accepts
the loss of the 20 writes with trust-disk, and clients write 100 new documents. Then the absent
member returns.

Expected (replication.md: the member that still has the abandoned entries "stops with an error when
it meets the new primary"; B1): the set goes on serving the 100 new documents.
Got: the returning member's term is higher than the new primary's, so it wins an election. The two
healthy members exit, and their message tells the operator to empty their data directories, which
hold the only copies of the 100 documents.

--control has no change of primary while the first member is down; the returning member then stops.
"""

import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError


def case():
    with Deployment(balancer_enabled=False, balancer_primary_interval_ms=0) as deployment:
        collection = deployment.connect().test.parcels
        collection.insert_one({"_id": "first"})
        time.sleep(0.5)
        absent_member, emptied_member, survivor = deployment.wait_for_members("shard0")
        survivor.stop()
        for key in range(20):
            collection.insert_one({"_id": f"abandoned-{key}"})
            if key < 2 and not IS_CONTROL:
                deployment.run("step-down", "shard0")
        absent_member.process.send_signal(signal.SIGSTOP)
        emptied_member.stop()
        emptied_member.remove_marker()
        emptied_member.remove_data()

        survivor.start()
        emptied_member.start()
        wait_until(
            lambda: deployment.get_status()[emptied_member.name].get("term") is not None,
            "the member to start",
        )
        time.sleep(1)
        deployment.run("trust-disk", emptied_member.name, "--yes")
        for key in range(100):
            collection.insert_one({"_id": f"new-{key}"})

        absent_member.process.send_signal(signal.SIGCONT)
        time.sleep(5)
        exited_members = [
            member for member in (survivor, emptied_member) if not member.is_running()
        ]
        for member in exited_members:
            print(member.read_log().splitlines()[-1])
        if exited_members:
            for member in exited_members:
                member.start()
            time.sleep(2)
        try:
            document_count = deployment.connect(timeoutMS=10000).test.parcels.count_documents(
                {"_id": {"$regex": "^new"}}
            )
        except PyMongoError as error:
            document_count = f"an error ({error.code})"
        print(deployment.run("status", check=False).stdout)
        if exited_members or document_count != 100:
            return (
                f"{[member.name for member in exited_members]} exited; after their restart, "
                "expected 100 documents that were acknowledged after trust-disk, got "
                f"{document_count}"
            )


run_case(case)
