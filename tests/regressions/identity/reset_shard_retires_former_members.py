"""reset-shard --with, while two former members run without a primary and the third is down.

Expected: with only one of them running, the command is refused and changes nothing. With two, it
succeeds without --former-members-stopped, and the former set never elects a primary again, even
after a restart of all three without the config service.
"""

import time

from deployment import Deployment
from harness import run_case, wait_until
from recovery_support import start_unregistered_shard


def case():
    with Deployment() as deployment:
        deployment.connect().app.items.insert_one({})
        former_members = deployment.sets["shard0"]
        for member in former_members:
            member.stop()
        former_members[0].remove_marker()
        former_members[0].start()
        start_unregistered_shard(deployment, "shard0", first_index=3)
        arguments = ["shard0", "--yes", "--with", deployment.format_members("shard0")]
        refusal = deployment.run("reset-shard", *arguments, check=False)
        if refusal.returncode == 0 or "--former-members-stopped" not in refusal.stderr:
            return f"reset-shard with two silent former members: {refusal.stderr}"
        if "member_retired" in former_members[0].read_log():
            return "the refused command retired a member"

        former_members[1].start()
        wait_until(lambda: former_members[1].read_log().count("node_started") == 2, "a restart")
        deployment.run("reset-shard", *arguments)
        for member in [*deployment.sets["config"], *former_members]:
            member.stop()
        election_counts = [member.read_log().count("election_won") for member in former_members]
        for member in former_members:
            member.start()
        wait_until(
            lambda: former_members[1].read_log().count("node_started") == 3, "another restart"
        )
        # Members 1 and 2 have valid markers, so they would elect a primary within a second.
        time.sleep(3)
        if election_counts != [
            member.read_log().count("election_won") for member in former_members
        ]:
            return "the former set has elected a primary"
        return None


run_case(case)
