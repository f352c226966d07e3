"""`reset-shard` fails at once if the members that were just started do not listen yet.

Expected: it waits for them. --control starts them a second before the command.
"""

import subprocess
import time

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case


def case():
    with Deployment(1, 1) as deployment:
        members = deployment.sets["shard0"]
        for member in members:
            member.stop()
        for member in members:
            member.remove_marker()
            member.remove_data()
            if IS_CONTROL:
                member.start()
        time.sleep(1 if IS_CONTROL else 0)
        command = [WAYBILL, "cluster", "reset-shard", *deployment.target_arguments]
        with subprocess.Popen([*command, "--yes", "shard0"]) as process:
            time.sleep(1)
            for member in [] if IS_CONTROL else members:
                member.start()
        return process.returncode != 0 and f"reset-shard exits with {process.returncode}"


run_case(case)
