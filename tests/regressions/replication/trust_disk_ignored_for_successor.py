#!/usr/bin/env python3
"""trust-disk does not unblock a set if the recovering member once joined through replace-member.

Steps: replace shard0-2 with shard0-3 as operations.md describes. Reboot shard0-3 once, and let it
recover. Later, shard0-1 is gone for good and shard0-3 comes back from a reboot with an empty disk.
shard0-0 has every write. Run `cluster trust-disk shard0-3`, as 'Recover from a lost majority' says.

Expected (V2): the set elects shard0-0 and serves every document.
Got: the command exits with 0, but the set has no primary. Repeating it or restarting both members
changes nothing.

--control has no replacement: the original member shard0-2 reboots and loses its disk.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError


def is_serving(collection, timeout_s):
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            return collection.count_documents({}) == 100
        except PyMongoError:
            time.sleep(0.2)
    return False


def case():
    with Deployment() as deployment:
        collection = deployment.connect(timeoutMS=2000).test.parcels
        collection.insert_many([{"_id": key} for key in range(100)])
        survivor, dead_member, member = deployment.sets["shard0"]
        if not IS_CONTROL:
            member.stop()
            member = deployment.replace_member(member, "shard0-3")
        member.stop()
        member.remove_marker()
        member.start()
        deployment.wait_for_members("shard0")
        time.sleep(1)

        dead_member.stop()
        member.stop()
        member.remove_marker()
        member.remove_data()
        wait_until(
            lambda: deployment.get_status()[survivor.name]["state"] == "candidate",
            "the quorum to be lost",
        )
        member.start()
        wait_until(
            lambda: deployment.get_status()[member.name]["state"] == "recovering",
            "the state recovering",
        )
        time.sleep(2)
        for _attempt in range(2):
            deployment.run("trust-disk", member.name, "--yes")
            if is_serving(collection, 15):
                return None
            print(deployment.run("status", check=False).stdout)
            for node in (survivor, member):
                node.stop()
                node.start()
            time.sleep(2)
        return (
            f"shard0 has no primary after two runs of trust-disk {member.name} that exited with 0"
        )


run_case(case)
