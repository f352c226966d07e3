"""A config service that forms again from empty disks raises no alert, although routers refuse every
collection they lack.

Steps: erase the three config members' directories and markers, and start them, as after a reboot
with unmounted volumes. Evaluate alerts.yml (ALERT_RULES, by default packaging/alerts.yml) with
promtool on every node's metrics, held for 20 minutes.

Expected (O5, R5): a critical alert, as for a shard that formed again.
Got: no critical alert. `cluster status` exits with 1.

--control erases shard0 in the same way, and leaves the config service alone.
"""

import json
import os
import re
import shutil
import subprocess
import time
import tomllib
import urllib.request

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError


def erase_member(cluster, member):
    with open(os.path.join(cluster.directory, "run", f"{member['name']}.toml"), "rb") as file:
        settings = tomllib.load(file)
    cluster.kill_node(member)
    marker_directory = settings.get("marker_directory", f"/dev/shm/waybill-{os.geteuid()}")
    os.remove(os.path.join(marker_directory, settings["cluster_id"], member["name"]))
    shutil.rmtree(member["data_directory"])


def list_critical_alerts(cluster, nodes):
    input_series = []
    for node in nodes:
        text = (
            urllib.request.urlopen(f"http://127.0.0.1:{node['metrics_port']}/metrics", timeout=5)
            .read()
            .decode()
        )
        for name, labels, value in re.findall(r"^(\w+)(?:\{(.*)\})? (\S+)$", f"up 1\n{text}", re.M):
            input_series.append(
                {
                    "series": f'{name}{{job="waybill",instance="{node["name"]}",{labels}}}',
                    "values": f"{float(value)}+0x20",
                }
            )
    query = {
        "expr": 'group by (alertname) (ALERTS{alertstate="firing",severity="critical"})',
        "eval_time": "20m",
        "exp_samples": [],
    }
    path = os.path.join(cluster.root, "alerts_test.json")
    with open(path, "w") as file:
        json.dump(
            {
                "rule_files": [
                    os.path.abspath(os.environ.get("ALERT_RULES", "packaging/alerts.yml"))
                ],
                "tests": [
                    {"interval": "1m", "input_series": input_series, "promql_expr_test": [query]}
                ],
            },
            file,
        )
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    names = re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)
    assert names or (result.returncode == 0 and "WARNING" not in result.stderr), (
        result.stdout + result.stderr
    )
    return names


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect(retryWrites=False)
        client.app.items.insert_one({"_id": 1})
        nodes = cluster.list_nodes()
        set_name = "shard0" if IS_CONTROL else "config"
        members = [node for node in nodes if node["name"].startswith(set_name)]
        for member in members:
            erase_member(cluster, member)
        for member in members:
            cluster.run("start-node", member["name"], check=False)
        cluster.wait_for_members(set_name)
        try:
            client.app.command("insert", "orders", documents=[{}], maxTimeMS=2000)
        except PyMongoError as error:
            print(str(error)[:250])
        time.sleep(25)
        names = list_critical_alerts(cluster, nodes)
        print(
            f"cluster status exits with {cluster.run('status', check=False).returncode}; "
            f"critical alerts: {names}"
        )
        return (
            None
            if names
            else f"no critical alert fires after {set_name} formed again from empty disks"
        )


run_case(case)
