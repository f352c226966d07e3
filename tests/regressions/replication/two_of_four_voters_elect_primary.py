"""T1, R16: the two voters that stay in a replacement are a quorum, also once the log is trimmed.

Steps: replace-member of the primary is interrupted at four voters. The old member and its
successor die. The two others write more than log_window_bytes, and each is restarted.
Expected (replication.md: "a quorum is any three, or the two that stay"): the shard serves.
Got: it has no primary until one of the dead members returns.
--control writes less than log_window_bytes.
"""

import os
import signal
import subprocess

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until
from recovery_support import call_or_none
from single_fault import KILL, SingleFault

MAX_STALL_S = 10


def interrupt_replacement(deployment, fault, replaced, successor):
    """Leaves four voters: the next primary never gets the request to remove `replaced`."""
    # The successor dies as a learner, so that the command is paused before the promotion.
    fault.arm(successor.data_directory, KILL, "write", ".segment")
    command = [WAYBILL, "cluster", "replace-member", *deployment.target_arguments, replaced.name]
    with subprocess.Popen([*command, "--with", f"{successor.name}={successor.address}"]) as process:
        try:
            wait_until(lambda: not successor.is_running(), "the learner to die")
            process.send_signal(signal.SIGSTOP)
            fault.disarm()
            successor.start()
            wait_until(lambda: "voters=4" in replaced.read_log(), "the promotion")
        finally:
            process.kill()


def check_quorum():
    deployment = Deployment(log_window_bytes="2MiB", cache_bytes="16MiB")
    fault = SingleFault(deployment.root)
    with deployment:
        parcels = deployment.connect(timeoutMS=MAX_STALL_S * 1000).test.parcels
        parcels.insert_one({})
        replaced, *retained_members = deployment.wait_for_members("shard0")
        successor = deployment.add_member("shard0", "shard0-3").start()
        wait_until(lambda: "node_started" in successor.read_log(), "the successor to start")
        interrupt_replacement(deployment, fault, replaced, successor)
        # Every member then holds the promotion.
        parcels.insert_one({})
        deployment.wait_for_members("shard0")
        replaced.stop()
        successor.stop()
        for _ in range(300):
            parcels.insert_one({"label": os.urandom(10 if IS_CONTROL else 100_000)})
        status = deployment.get_status()
        retained_members.sort(key=lambda member: status[member.name]["state"] == "primary")
        for member in retained_members:
            member.stop()
            member.start()
            if not call_or_none(f"after {member.name} restarted", lambda: parcels.insert_one({})):
                return f"no write succeeded for {MAX_STALL_S} s"
        for member in replaced, successor, *retained_members:
            assert "members=3" not in member.read_log(), f"{member.name} removed the fourth voter"


run_case(check_quorum)
