"""The successor of a dead member dies between its promotion and the removal, and the set stops.

Steps: a follower is dead. During replace-member, its successor is killed at one write to its log.
The number of writes before the promotion varies, so trials repeat until it has been promoted.
The removal now follows at once; two_of_four_voters_elect_primary.py keeps four voters.

Expected (T1, R16): two of the three original members run, so the shard serves.
Got: two of four voters are no majority. No write succeeds until one of the dead ones returns.
--control kills the successor after the command has returned.
"""

import contextlib
import os
import subprocess

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none
from single_fault import KILL, SingleFault

MAX_STALL_S = 10


def run_trial(skip_count):
    """Returns whether an insert succeeds, or None if the successor died before its promotion."""
    os.environ.pop("LD_PRELOAD", None)
    deployment = Deployment()
    fault = SingleFault(deployment.root)
    with deployment:
        collection = deployment.connect(timeoutMS=MAX_STALL_S * 1000).test.parcels
        collection.insert_one({})
        primary, _, dead = deployment.wait_for_members("shard0")
        dead.stop()
        successor = deployment.add_member("shard0", "shard0-3").start()
        wait_until(lambda: "node_started" in successor.read_log(), "the successor to start")
        if not IS_CONTROL:
            fault.arm(successor.data_directory, KILL, "write", ".segment", skip_count)
        arguments = ["replace-member", dead.name, "--with", f"shard0-3={successor.address}"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            deployment.run(*arguments, check=False, timeout=2)
        successor.stop()
        if "voters=4" not in primary.read_log():
            return None
        if call_or_none(f"insert with skip_count={skip_count}", lambda: collection.insert_one({})):
            return True
        print(deployment.run("status", check=False).stdout)
        successor.start()
        call_or_none("insert after the successor's restart", lambda: collection.insert_one({}))
        return False


def case():
    has_promoted = False
    for skip_count in (1,) if IS_CONTROL else (1, 2) * 4:
        if (is_serving := run_trial(skip_count)) is False:
            return f"no write succeeded for {MAX_STALL_S} s"
        has_promoted = has_promoted or is_serving
    if not has_promoted:
        raise RuntimeError("the successor was promoted in no trial")


run_case(case)
