"""`cluster can-stop` exits with 1 if a set would be left without a majority of healthy members, so
that a restart in turn shows clients no error (O2; zones.md, 'Check before you stop a node').

Usage: can_stop_approves_outage.py [disk|link] [--control]

Trigger `disk`: another program has filled one follower's disk, and the other follower is stopped.
Trigger `link`: the two followers cannot reach each other, and the primary is stopped.
Without an argument both run. --control omits the faults. Needs root, unshare and nft.
"""

import os
import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from operator_support import fill_disk, mount_small_disk
from partitioned_router import enter_network_namespace, run_nft
from pymongo.errors import PyMongoError


def stop_and_write(deployment, member):
    if deployment.run("can-stop", member.name, check=False).returncode != 0:
        assert not IS_CONTROL
        return None
    member.stop(signal.SIGTERM)
    parcels = deployment.connect().app.parcels
    try:
        for _ in range(60):
            parcels.insert_many({"label": os.urandom(10000)} for _ in range(30))
    except PyMongoError as error:
        return (
            f"can-stop {member.name} exited with 0, and then an insert failed: {str(error)[:150]}"
        )
    return None


def check_full_disk():
    deployment = Deployment(1, 1, balancer_enabled=False)
    primary, stopped, full = deployment.sets["shard0"]
    with mount_small_disk(deployment, full):
        deployment.run("step-down", "shard0", "--to", primary.name)
        deployment.connect().app.parcels.insert_one({})
        if not IS_CONTROL:
            fill_disk(full)
        time.sleep(5)
        return stop_and_write(deployment, stopped)


def check_broken_link():
    with Deployment(1, 1, uses_groups=True, balancer_enabled=False) as deployment:
        deployment.connect().app.parcels.insert_one({})
        primary, first, second = deployment.wait_for_members("shard0")
        run_nft(
            "add table ip faults\nadd chain ip faults drops { type filter hook output priority 0; }"
        )
        for source, target in [] if IS_CONTROL else [(first, second), (second, first)]:
            run_nft(
                f"add rule ip faults drops meta skgid {source.port} tcp dport {target.port} drop"
            )
        time.sleep(15)
        return stop_and_write(deployment, primary)


def check_stops():
    checks = {"disk": check_full_disk, "link": check_broken_link}
    names = [name for name in checks if name in sys.argv] or list(checks)
    results = {name: checks[name]() for name in names}
    return "; ".join(f"{name}: {result}" for name, result in results.items() if result) or None


enter_network_namespace()
run_case(check_stops)
