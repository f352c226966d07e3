#!/usr/bin/env python3
"""After trust-disk a term is used twice, and a returning member silently keeps another history.

Steps: the primary is killed. A second member wins the next term and commits 20 writes with the
third. Then the second is gone and the third loses its disk. The operator starts the first, accepts
the loss of those 20 writes with trust-disk, and clients write 100 new documents. Then the second
member returns unchanged. Later it becomes primary.

Expected (replication.md: it "stops with an error when it meets the new primary"; R1, B1): it stops
or adopts the new history, and all 100 documents that were acknowledged after trust-disk exist.
Got: the first member has won the same term number again, so the logs seem to match. The returning
member joins as a healthy follower with other data. Once it is primary, 19 of the 100 new documents
are missing, and the 20 abandoned ones are back.

--control has no election before the loss: the first member to stop is a follower.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until


def find_primary(deployment):
    status = deployment.get_status()
    return next(
        (
            member
            for member in deployment.sets["shard0"]
            if status[member.name]["state"] == "primary"
        ),
        None,
    )


def case():
    with Deployment(balancer_enabled=False, balancer_primary_interval_ms=0) as deployment:
        collection = deployment.connect().test.parcels
        collection.insert_one({"_id": "first"})
        time.sleep(0.5)
        survivor = deployment.wait_for_members("shard0")[1 if IS_CONTROL else 0]
        survivor.stop()
        for key in range(20):
            collection.insert_one({"_id": f"abandoned-{key}"})
        absent_member = wait_until(lambda: find_primary(deployment), "a primary")
        emptied_member = next(
            member
            for member in deployment.sets["shard0"]
            if member not in (survivor, absent_member)
        )
        absent_member.stop()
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
        expected_keys = {f"new-{key}" for key in range(100)}
        for key in range(100):
            collection.insert_one({"_id": f"new-{key}"})

        absent_member.start()
        time.sleep(3)
        if not absent_member.is_running():
            print(absent_member.read_log().splitlines()[-1])
            return None
        print(deployment.run("status", check=False).stdout)
        print(
            run_waybill(
                "compare-members", "--settings", deployment.settings_file, check=False
            ).stdout
        )
        # The member that stops is the one that would otherwise be chosen.
        if find_primary(deployment) is not absent_member:
            (emptied_member if find_primary(deployment) is survivor else survivor).stop()
            time.sleep(0.5)
            deployment.run("step-down", "shard0")
        keys = {document["_id"] for document in collection.find()}
        if expected_keys - keys:
            abandoned_count = sum(key.startswith("abandoned") for key in keys)
            return (
                f"{len(expected_keys - keys)} of 100 documents acknowledged after trust-disk "
                "are missing; "
                f"{abandoned_count} abandoned ones are back"
            )


run_case(case)
