#!/usr/bin/env python3
"""An election with two empty disks uses a term twice; a data directory that is put back then
diverges.

Steps: the primary is killed, and the other two elect a new one and commit 20 writes. After a power
cut all three start, but those two without their data volumes. As V2 says, the remaining log wins,
and clients write 100 new documents. The operator then mounts one member's volume and restarts that
member.

Expected (R3: a member with an old disk catches up unaided; R1, B1): it adopts the set's history or
stops, and all 100 new documents exist.
Got: the winner has used the same term number again, so the logs seem to match. The member becomes a
healthy follower with other data. Once it is primary, some of the 100 new documents are missing.

--control has no election before the power cut: the first member to stop is a follower.
"""

import os
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import accept_lost_entries


def case():
    with Deployment(balancer_enabled=False, balancer_primary_interval_ms=0) as deployment:
        collection = deployment.connect().test.parcels
        collection.insert_one({"_id": "first"})
        time.sleep(0.5)
        members = deployment.wait_for_members("shard0")
        survivor = members.pop(1 if IS_CONTROL else 0)
        survivor.stop()
        for key in range(20):
            collection.insert_one({"_id": f"abandoned-{key}"})
        for member in members:
            member.stop()
            os.rename(member.data_directory, member.data_directory + ".unmounted")
        for member in [survivor, *members]:
            member.remove_marker()
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        expected_keys = {f"new-{key}" for key in range(100)}
        for key in range(100):
            collection.insert_one({"_id": f"new-{key}"})

        mounted_member = members[0]
        mounted_member.stop()
        mounted_member.remove_data()
        os.rename(mounted_member.data_directory + ".unmounted", mounted_member.data_directory)
        mounted_member.start()
        time.sleep(3)
        if not mounted_member.is_running():
            return None
        primary, *followers = deployment.wait_for_members("shard0")
        if primary is not mounted_member:
            next(member for member in followers if member is not mounted_member).stop()
            time.sleep(0.5)
            deployment.run("step-down", "shard0")
        missing_keys = expected_keys - {document["_id"] for document in collection.find()}
        if missing_keys:
            return (
                f"{len(missing_keys)} of 100 documents acknowledged after the election are missing"
            )


run_case(case)
