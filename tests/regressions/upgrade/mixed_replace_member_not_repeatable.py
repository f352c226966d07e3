"""R16: in a set that mixes two releases, a replace-member that a primary of the previous one
completed fails when it is repeated. --control runs this release on every member.
"""

import os

from deployment import UpgradedDeployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until


def check_repetition():
    with UpgradedDeployment() as deployment:
        _, first, second = deployment.wait_for_members("shard0")
        deployment.binary = WAYBILL if IS_CONTROL else os.environ["WAYBILL_PREVIOUS"]
        successor = deployment.replace_member(first, "shard0-3")
        first.stop()
        second.stop()
        deployment.run("step-down", "shard0")
        wait_until(
            lambda: deployment.get_status()[successor.name]["state"] == "primary",
            f"{successor.name} to serve as primary",
        )
        last = deployment.replace_member(second, "shard0-4")
        result = deployment.run(
            "replace-member", second.name, "--with", f"{last.name}={last.address}", check=False
        )
        if result.returncode != 0:
            return f"the repetition exited with {result.returncode}: {result.stderr}"


run_case(check_repetition)
