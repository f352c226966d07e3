"""O10: an alert fires when the archive lacks over 10 s of a set's changes.

Trigger: the archiver starts again while its host cannot reach the config members, here because its
`config_members` are outdated. The cluster is healthy. As waybill-archive.service does, the script
starts the archiver 1 s after each failure. It scrapes it every 5 s for 75 s, repeats those samples
for 20 minutes, and evaluates alerts.yml (ALERT_RULES, by default packaging/alerts.yml) with
promtool.
--control leaves the archiver stopped instead, for which WaybillNodeDown fires.
"""

import json
import os
import re
import subprocess
import time
import urllib.request

from archive_support import Archiver
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case

INTERVAL_S, SAMPLE_COUNT, REPEAT_COUNT = 5, 15, 16
RULES_PATH = os.path.abspath(os.environ.get("ALERT_RULES", "packaging/alerts.yml"))


def scrape_archiver(archiver):
    """Returns the values by metric name and labels. Timestamps are relative to the present."""
    try:
        url = f"http://127.0.0.1:{archiver.metrics_port}/metrics"
        text = "up 1\n" + urllib.request.urlopen(url, timeout=5).read().decode()
    except OSError:
        text = "up 0"
    return {
        (name, labels): float(value) - (time.time() if name.endswith("_timestamp_seconds") else 0)
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", text, re.M)
    }


def list_alerts(samples, directory):
    """Returns the alerts that fire for the archiver at any time."""
    input_series = []
    for name, labels in {key for sample in samples for key in sample}:
        clock_rate = INTERVAL_S if name.endswith("_timestamp_seconds") else 0
        values = [
            f"{sample[name, labels] + index * clock_rate:.3f}"
            if (name, labels) in sample
            else "stale"
            for index, sample in enumerate(samples * REPEAT_COUNT)
        ]
        series = f'{name}{{job="waybill",instance="archiver",{labels}}}'
        input_series.append({"series": series, "values": " ".join(values)})
    # A healthy config primary, so that only the archiver can cause an alert.
    series = 'waybill_member_state{job="waybill",replica_set="config",state="primary"}'
    input_series.append({"series": series, "values": f"1+0x{SAMPLE_COUNT * REPEAT_COUNT}"})
    expression = 'ALERTS{alertstate="firing",alertname!="WaybillNoRedundancy"}[20m]'
    query = {"expr": f"count_over_time({expression})", "eval_time": "19m", "exp_samples": []}
    test = {"interval": f"{INTERVAL_S}s", "input_series": input_series, "promql_expr_test": [query]}
    path = os.path.join(directory, "alerts_test.json")
    with open(path, "w") as file:
        json.dump({"rule_files": [RULES_PATH], "evaluation_interval": "15s", "tests": [test]}, file)
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    names = re.findall(r'alertname="(\w+)"', (result.stdout + result.stderr).partition("got:")[2])
    assert names or result.returncode == 0, result.stdout + result.stderr
    return names


def check_alerts():
    with Deployment(1, 1) as deployment, Archiver(deployment, BASE_PORT + 99) as archiver:
        archiver.wait_for_present()
        archiver.stop()
        deployment.connect().app.parcels.insert_one({})
        deployment.settings["config_members"] = ",".join(
            f"config-{index}=127.0.0.1:{BASE_PORT + 90 + index}" for index in range(3)
        )
        deployment.write_settings()
        samples, start_count, start_time = [], 0, time.monotonic()
        while len(samples) < SAMPLE_COUNT:
            if not IS_CONTROL and (archiver.process is None or archiver.process.poll() is not None):
                time.sleep(1)
                archiver.start()
                start_count += 1
            if time.monotonic() - start_time >= INTERVAL_S * (len(samples) + 1):
                samples.append(scrape_archiver(archiver))
            time.sleep(0.05)
        names = list_alerts(samples, deployment.root)
        up_count = sum(sample["up", ""] for sample in samples)
        print(
            f"{start_count} starts; up in {up_count:.0f} of {SAMPLE_COUNT} scrapes; alerts: {names}"
        )
        return None if names else "nothing is archived, and no alert fires"


run_case(check_alerts)
