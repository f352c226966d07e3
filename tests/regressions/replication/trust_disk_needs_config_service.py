"""trust-disk cannot find a shard's member while the config service is down.

Steps: stop the config members and shard0, reboot two of its members, and run trust-disk with the
cluster's and that shard's settings files.
Expected (replication.md, "Membership"): the members stop waiting for the config service and vote.
Got: the command fails, because it asks only the config service for the member's address.
--control leaves the config service running. With --all-members, the third member starts too, and
the first command must exit with 0 although it waits in vain for an election by every member.
"""

import json
import os
import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until


def case():
    with Deployment() as deployment:
        members = deployment.sets["shard0"]
        shard_file = os.path.join(deployment.root, "shard0.toml")
        with open(shard_file, "w") as output:
            output.write(f'shard = "shard0"\nmembers = {json.dumps(members[0].members)}\n')
        for member in [] if IS_CONTROL else deployment.sets["config"]:
            member.stop()
        for member in members:
            member.stop()
            member.remove_marker()
        started_members = members if "--all-members" in sys.argv else members[:2]
        log_sizes = {member: len(member.read_log()) for member in started_members}

        def count_events(event):
            logs = (member.read_log()[size:] for member, size in log_sizes.items())
            return sum(event in log for log in logs)

        for member in started_members:
            member.start()
        wait_until(
            lambda: count_events("recovery_started") == len(started_members), "the members to start"
        )
        for member in members[:2]:
            arguments = ("--settings", shard_file, member.name, "--yes")
            result = deployment.run("trust-disk", *arguments, check=False)
            if result.returncode != 0:
                return f"trust-disk {member.name} failed: {result.stderr}"
        wait_until(lambda: count_events("election_won"), "an election")
    return None


run_case(case)
