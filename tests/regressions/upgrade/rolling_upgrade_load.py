"""Upgrades, rolls back, upgrades again and finalizes, under the checked workload and range moves.

Usage: rolling_upgrade_load.py [OPERATIONS_PER_SECOND [ac39d7a7]]

Each pass restarts one node at a time, in the manual's order. A last pass restarts the nodes in the
new formats. Expected: no request fails, every answer is right, and the members agree.
"""

import json
import signal
import subprocess
import sys
import time
import urllib.request

from deployment import Deployment
from harness import WAYBILL, run_case, run_waybill, wait_until
from saved_state import get_release_binary

PREVIOUS_BINARY = get_release_binary("ac39d7a7" if "ac39d7a7" in sys.argv else "cb28899")
RATE = sys.argv[1] if len(sys.argv) > 1 else "2000"
# Drivers look for a router that has returned at this interval.
DRIVER_HEARTBEAT_S = 10


def is_ready(node):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{node.port + 100}/ready", timeout=5)
    except OSError:
        return None


def restart_nodes(deployment, binary):
    deployment.binary = binary
    members = [member for members in deployment.sets.values() for member in members]
    for node in [*members, *deployment.routers]:
        if node.set_name:
            wait_until(
                lambda: deployment.run("can-stop", node.name, check=False).returncode == 0,
                f"can-stop {node.name}",
            )
        node.stop(signal.SIGTERM)
        node.start()
        wait_until(lambda: is_ready(node), f"{node.name} to be ready")
        time.sleep(1 if node.set_name else DRIVER_HEARTBEAT_S)


def check_upgrade():
    with Deployment(2, 2, binary=PREVIOUS_BINARY) as deployment:
        uri = "mongodb://" + ",".join(router.address for router in deployment.routers)
        command = [WAYBILL, "bench", "--uri", uri, "--mix", "depot", "--rate", RATE]
        command += ["--documents", "20000", "--threads", "1", "--connections", "64"]
        command += ["--duration", "3600", "--move-interval-ms", "2000"]
        bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        try:
            assert any("running for" in line for line in bench.stderr), "the workload did not start"
            for binary in (WAYBILL, PREVIOUS_BINARY, WAYBILL):
                restart_nodes(deployment, binary)
            deployment.run("finalize-upgrade")
            restart_nodes(deployment, WAYBILL)
            bench.send_signal(signal.SIGINT)
            output, log = bench.communicate(timeout=300)
        finally:
            bench.kill()
        report = json.loads(output.splitlines()[-1])
        print(report["totals"], {name: row["max_us"] for name, row in report["latencies"].items()})
        if not report["correct"] or report["totals"]["errors"]:
            return log[-2000:]
        comparison = run_waybill("compare-members", *deployment.target_arguments, check=False)
        return comparison.stdout + comparison.stderr if comparison.returncode else None


run_case(check_upgrade)
