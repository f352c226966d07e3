"""O10: each alert fires under its stated condition.

The script evaluates alerts.yml (ALERT_RULES, by default packaging/alerts.yml) with promtool on the
nodes' metrics, held for 70 minutes.

Trigger 1: a shard with a non-voting member loses one of its three voters. Expected:
WaybillNoRedundancy. Trigger 2: Prometheus scrapes two clusters, as the jobs waybill-a and
waybill-b, and only the first has ever been backed up. Expected: WaybillNoRecentBackup.
--control has no non-voting member, and scrapes only the cluster without a backup.
"""

import json
import os
import re
import subprocess
import time

from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill, wait_until
from operator_support import read_metrics

MINUTE_COUNT = 70

RULES_PATH = os.path.abspath(os.environ.get("ALERT_RULES", "packaging/alerts.yml"))


def list_alerts(deployments_by_job, directory):
    input_series = []
    for job, deployment in deployments_by_job.items():
        for node in deployment.nodes.values():
            text = f"up 1\n{read_metrics(node)}" if node.is_running() else "up 0"
            for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", text, re.M):
                if name.endswith("_bucket"):
                    continue
                # promtool's clock starts at zero.
                offset = int(time.time()) if name.endswith("_timestamp_seconds") else 0
                input_series.append(
                    {
                        "series": f'{name}{{job="{job}",instance="{job}-{node.name}",{labels}}}',
                        "values": f"{float(value) - offset}+0x{MINUTE_COUNT}",
                    }
                )
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
        "eval_time": f"{MINUTE_COUNT}m",
        "exp_samples": [],
    }
    test = {"interval": "1m", "input_series": input_series, "promql_expr_test": [query]}
    path = os.path.join(directory, "alerts_test.json")
    with open(path, "w") as file:
        json.dump({"rule_files": [RULES_PATH], "tests": [test]}, file)
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    names = re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)
    assert "WaybillNodeDown" in names, result.stdout + result.stderr
    return names


def check_alerts():
    with Deployment(1, 1) as first, Deployment(1, 1, base_port=BASE_PORT + 20) as second:
        run_waybill("backup", *first.target_arguments, "--output", f"{first.root}/backup")
        if not IS_CONTROL:
            copy = second.add_member("shard0", "shard0-3").start()
            wait_until(copy.is_listening, "shard0-3 to listen")
            second.run("add-member", "shard0", "--with", f"shard0-3={copy.address}", "--non-voting")
        second.wait_for_members("shard0")[1].stop()
        time.sleep(3)
        deployments_by_job = (
            {"waybill-b": second} if IS_CONTROL else {"waybill-a": first, "waybill-b": second}
        )
        names = list_alerts(deployments_by_job, first.root)
        missing_names = {"WaybillNoRedundancy", "WaybillNoRecentBackup"} - set(names)
        return f"{sorted(missing_names)} do not fire; only {names} do" if missing_names else None


run_case(check_alerts)
