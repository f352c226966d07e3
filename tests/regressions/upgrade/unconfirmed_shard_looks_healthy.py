"""O8, O10: `cluster status` and WaybillShardUnavailable report a replica set that serves nothing.

Trigger: before `finalize-upgrade`, a shard recovers with `accept-loss` from disks that precede a
range's arrival. It then refuses every request until the upgrade is finalized, as documented.
--control finalizes the upgrade first, after which the status reports the lost range.
"""

import json
import os
import time

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from operator_support import (
    is_ready,
    read_metrics,
    recover_from_saved_disks,
    restart_nodes,
    save_disks,
)
from pymongo.errors import OperationFailure


def check_status():
    binary = os.environ["WAYBILL_PREVIOUS"]
    with Deployment(2, 1, binary=binary, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.app.parcels.insert_many({"_id": key} for key in range(100))
        client.admin.command("moveRange", "app.parcels", min={"_id": 50}, toShard="shard1")
        restart_nodes(deployment, WAYBILL)
        if IS_CONTROL:
            deployment.run("finalize-upgrade")
        client = deployment.connect()
        save_disks(deployment, "shard0")
        client.admin.command("moveRange", "app.parcels", min={"_id": 50}, toShard="shard0")
        time.sleep(3)
        recover_from_saved_disks(deployment, "shard0")
        time.sleep(25)
        problems = json.loads(deployment.run("status", "--json").stdout)["problems"]
        if any("shard0" in problem["message"] for problem in problems):
            return None
        try:
            client.app.parcels.find_one({"_id": 1}, max_time_ms=3000)
            return None
        except OperationFailure as error:
            metrics = "".join(map(read_metrics, deployment.sets["config"])).splitlines()
            gauges = [line for line in metrics if line.startswith("waybill_shard_available")]
            ready_count = sum(bool(is_ready(member)) for member in deployment.sets["shard0"])
            return (
                f"a read of an intact range fails with code {error.code}, but problems={problems}, "
                f"{ready_count} members are ready, and {gauges}"
            )


run_case(check_status)
