"""A shard on a disk from before `recover-config` stops the config service for good (T1, V2).

Usage: pre_recovery_disk_stops_config.py [twice] [--control]

A follower of shard0 is down during the recovery. Later the other two lose their disks, and all
three start. Expected: shard0 is repaired, and the config service goes on serving.
twice: the config service is lost and recovered twice while the follower is down.
--control stops the follower after the recovery.
"""

import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import (
    call_or_none,
    format_shard,
    lose_majority,
    reboot_set,
    remove_data,
    restart_router,
)


def case():
    with Deployment(2, 1, request_timeout_ms=3000, balancer_enabled=False) as deployment:
        client = deployment.connect()
        for name in deployment.shard_names:
            client.admin.command("enableSharding", name, primaryShard=name)
            client[name].parcels.insert_one({"_id": 1})
        survivor = deployment.wait_for_members("shard0")[2]
        if not IS_CONTROL:
            survivor.stop()
        arguments = [f"--shard={format_shard(deployment, name)}" for name in deployment.shard_names]
        for _ in range(2 if "twice" in sys.argv else 1):
            reboot_set(deployment, "config", remove_data)
            deployment.run("recover-config", "--yes", *arguments)
            assert restart_router(deployment).shard1.parcels.find_one()
            time.sleep(1)
        survivor.stop()

        lose_majority(deployment, survivor)
        deployment.wait_for_members("shard0")
        # The config primary contacts each shard every 10 s.
        time.sleep(12)
        if not call_or_none("find", deployment.connect().shard0.parcels.find_one):
            return "shard0 has not been repaired"
        # The refusal outlasts its cause.
        for member in deployment.sets["shard0"]:
            member.stop()
        client = restart_router(deployment, retryReads=False)
        if call_or_none("listCollections", client.shard1.list_collection_names):
            return None
        status = deployment.run("status", check=False)
        return f"the current catalog is refused as outdated: {status.stderr}"


run_case(case)
