#!/usr/bin/env python3
"""A member that replace-member removed is elected with its old log, and the set loses later writes.

Steps: shard0-2's host dies, and shard0-3 replaces it. 100 writes follow. The dead host returns, and
its service starts again; nothing tells it that it was removed. Later shard0-0 and shard0-1 come
back from a reboot with empty disks, and shard0-3, which has every write, restarts a few seconds
after them. The operator then stops the former member, if it disturbs the set.

Expected (V2): when all three members run, the most complete log wins, so all 101 documents exist.
Got: the two empty members, whose `members` setting still names shard0-2, elect it unanimously under
the set's own identifier. Routers then serve its old data without an error: 1 document.

--control leaves the removed member stopped.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from recovery_support import accept_lost_entries


def count_documents(deployment, timeout_s):
    deadline = time.monotonic() + timeout_s
    collection = deployment.connect(timeoutMS=2000).test.parcels
    while time.monotonic() < deadline:
        try:
            return len(list(collection.find()))
        except PyMongoError:
            time.sleep(0.2)
    return None


def case():
    with Deployment() as deployment:
        collection = deployment.connect().test.parcels
        collection.insert_one({"_id": 0})
        time.sleep(0.5)
        first, second, removed = deployment.sets["shard0"]
        removed.stop()
        successor = deployment.replace_member(removed, "shard0-3")
        collection.insert_many([{"_id": key} for key in range(1, 101)])
        time.sleep(0.5)
        if not IS_CONTROL:
            removed.start()

        for member in (first, second, successor):
            member.stop()
        for member in (first, second):
            member.remove_marker()
            member.remove_data()
            member.start()
        time.sleep(3)
        if "accept-loss" in removed.read_log():
            return "only an operator's consent prevents the election of the removed member"
        successor.start()
        accept_lost_entries(deployment, "shard0")
        document_count = count_documents(deployment, 10)
        print(f"document_count={document_count}\n" + deployment.run("status", check=False).stdout)
        if document_count is None:
            removed.stop()
            document_count = count_documents(deployment, 20)
            print(
                f"document_count={document_count}\n" + deployment.run("status", check=False).stdout
            )
        if document_count != 101:
            return f"expected 101 documents, which shard0-3 holds, got {document_count}"


run_case(case)
