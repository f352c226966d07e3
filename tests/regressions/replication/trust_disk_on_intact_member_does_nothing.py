#!/usr/bin/env python3
"""trust-disk does nothing on the member whose status asks for it.

Steps: one follower is stopped while a write commits. The other two lose their disks but keep their
markers, and all three start. `cluster status` says that the intact member waits for the
operator to accept the loss. Run trust-disk there.

Expected (R4, V2): the set elects a primary, or the command fails and names a suitable member.
Got: exit status 0, and the set still has no primary.

--control runs trust-disk on a member with an empty disk.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until


def case():
    with Deployment() as deployment:
        collection = deployment.connect().test.parcels
        collection.insert_one({"_id": 0})
        *emptied_members, intact_member = deployment.wait_for_members("shard0")
        time.sleep(0.5)
        intact_member.stop()
        for key in range(1, 10):
            collection.insert_one({"_id": key})
        for member in emptied_members:
            member.stop()
        for member in emptied_members:
            member.remove_data()
            member.start()
        intact_member.start()
        wait_until(
            lambda: "accept-loss shard0" in deployment.run("status", check=False).stdout,
            "the loss to be reported",
        )
        target = emptied_members[0] if IS_CONTROL else intact_member
        if deployment.run("trust-disk", target.name, "--yes", check=False).returncode != 0:
            return None
        try:
            deployment.wait_for_members("shard0", 15)
        except TimeoutError:
            print(deployment.run("status", check=False).stdout)
            return f"trust-disk {target.name} exited with 0, but shard0 has no primary after 15 s"


run_case(case)
