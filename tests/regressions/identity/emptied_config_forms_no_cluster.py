"""The config members start empty while the only shard is down, and the deployment is repeated.

Expected: no write is acknowledged, whether the operator runs addShard, repeats `cluster init` with
the cluster's settings, or repeats it with settings from before the first one. recover-config then
brings back every document and the cluster's UUID.
"""

import json
import tomllib

from deployment import Deployment
from harness import run_case
from recovery_support import (
    call_or_none,
    format_shard,
    reboot_set,
    remove_data,
    restart_router,
    start_unregistered_shard,
)


def is_write_acknowledged(deployment, unused_shard):
    client = restart_router(deployment, serverSelectionTimeoutMS=5000, retryWrites=False)
    call_or_none("addShard", lambda: client.admin.command("addShard", unused_shard)["ok"])
    return call_or_none("insert", lambda: client.test.parcels.insert_one({"_id": "stranded"}))


def empty_config_service(deployment):
    reboot_set(deployment, "config", remove_data)
    deployment.wait_for_members("config")


def case():
    with Deployment(1, 1, request_timeout_ms=1000) as deployment:
        deployment.connect(timeoutMS=30000).test.parcels.insert_many(
            {"_id": key} for key in range(100)
        )
        unused_shard = start_unregistered_shard(deployment, "shard1")
        for member in deployment.sets["shard0"]:
            member.stop()
        empty_config_service(deployment)
        if is_write_acknowledged(deployment, unused_shard):
            return "an emptied config service acknowledged a write"
        if deployment.run("init", check=False).returncode == 0:
            return "init succeeded with settings that have a cluster_uuid"

        cluster_uuid = deployment.settings.pop("cluster_uuid")
        deployment.write_settings()
        if deployment.run("init", check=False).returncode == 0:
            return "init succeeded on config members that have a cluster_uuid"
        empty_config_service(deployment)
        if tomllib.loads(deployment.run("init").stdout)["cluster_uuid"] == cluster_uuid:
            return "a repeated init printed the former cluster_uuid"
        if is_write_acknowledged(deployment, unused_shard):
            return "a router without a cluster_uuid served the new cluster"
        deployment.settings["cluster_uuid"] = cluster_uuid
        deployment.write_settings()
        if is_write_acknowledged(deployment, unused_shard):
            return "a router of the former cluster served the new one"

        for member in deployment.sets["shard0"]:
            member.start()
        empty_config_service(deployment)
        if deployment.run("recover-config", "--yes", "--shard", unused_shard, check=False).stdout:
            return "recover-config formed a cluster from an unused shard"
        deployment.wait_for_members("config")
        deployment.run("recover-config", "--yes", "--shard", format_shard(deployment, "shard0"))
        status = json.loads(deployment.run("status", "--json").stdout)
        if (status["cluster_uuid"], status["cluster_version"]) != (cluster_uuid, "0.4"):
            return f"the recovered cluster has the status {status}"
        count = len(restart_router(deployment, timeoutMS=30000).test.parcels.distinct("_id"))
        return count != 100 and f"the recovered cluster has {count} of 100 documents"


run_case(case)
