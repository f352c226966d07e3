"""The voters of a shard have lost acknowledged writes, all of which its running non-voting member
holds. The recovery command gives them up without naming that member, whose disk is then refused.

`reset-shard`: all three voters restart empty. `accept-loss`: two do, and the third was behind.
Expected: the command fails and names the copy. --control follows 'Lose a region' in zones.md.
"""

import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import reboot_set, wait_for_consent_or_election, wait_for_replication

DOCUMENT_COUNT = 20


def start_member(deployment, name):
    member = deployment.add_member("shard0", name).start()
    wait_until(lambda: "node_started" in member.read_log(), f"{name} to start")
    return f"{name}={member.address}"


def check_recovery():
    action = "reset-shard" if "reset-shard" in sys.argv else "accept-loss"
    with Deployment(balancer_enabled=False) as deployment:
        parcels = deployment.connect().ravelo.parcels
        parcels.insert_one({"_id": 0})
        copy = start_member(deployment, "shard0-copy")
        deployment.run("add-member", "shard0", "--with", copy, "--non-voting")
        primary, _, stale_member = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, stale_member)
        stale_member.stop()
        parcels.insert_many({"_id": key} for key in range(1, DOCUMENT_COUNT))
        wait_for_replication(deployment, primary, deployment.nodes["shard0-copy"])
        if IS_CONTROL:
            for member in deployment.sets["shard0"]:
                member.stop()
            added = ",".join(start_member(deployment, f"shard0-{index}") for index in (3, 4))
            deployment.run(
                "force-members", "shard0", "--keep", "shard0-copy", "--with", added, "--yes"
            )
            return parcels.count_documents({}) != DOCUMENT_COUNT and "the copy lacks documents"
        kept_member = stale_member if action == "accept-loss" else None
        reboot_set(
            deployment, "shard0", lambda member: member is kept_member or member.remove_data()
        )
        wait_for_consent_or_election(deployment, "shard0")
        result = deployment.run(action, "shard0", "--yes", check=False)
        output = result.stdout + result.stderr
        if result.returncode == 0 or "shard0-copy" not in output:
            return f"{action} exits with {result.returncode}: {output}"


run_case(check_recovery)
