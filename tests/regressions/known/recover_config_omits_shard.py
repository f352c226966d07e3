"""V6, V8: `recover-config --backup` with a backup that is older than the last addShard.

shard1 is added after the backup and holds the unsharded collection depots.scans. It runs
throughout.
Expected: the command refuses, or depots.scans has its 100 documents, or reads of it fail.
Got: the command exits with 0, find returns no document, and an existing _id is inserted again. A
second `recover-config` that names both shards, and addShard of shard1, are then refused.
--control takes the backup after the addShard.
"""

import os

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import (
    call_or_none,
    format_shard,
    reboot_set,
    remove_data,
    restart_router,
    start_unregistered_shard,
)


def case():
    with Deployment(1, 1, request_timeout_ms=4000, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.test.parcels.insert_one({})
        directory = os.path.join(deployment.root, "backup")

        def take_backup():
            return run_waybill(
                "backup", "--settings", deployment.settings_file, "--output", directory
            )

        if not IS_CONTROL:
            take_backup()
        client.admin.command("addShard", start_unregistered_shard(deployment, "shard1"))
        if IS_CONTROL:
            take_backup()
        client.admin.command("enableSharding", "depots", primaryShard="shard1")
        client.depots.scans.insert_many({"_id": key} for key in range(100))

        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        recovery = deployment.run("recover-config", "--yes", "--backup", directory, check=False)
        print(
            f"recover-config exits with {recovery.returncode}: {recovery.stdout}{recovery.stderr}"
        )
        client = restart_router(deployment)
        count = call_or_none("count", lambda: len(list(client.depots.scans.find())))
        if count in (None, 100):
            return None
        call_or_none(
            "insert of an existing _id", lambda: client.depots.scans.insert_one({"_id": 1})
        )
        call_or_none(
            "addShard", lambda: client.admin.command("addShard", format_shard(deployment, "shard1"))
        )
        shards = [
            argument
            for name in ("shard0", "shard1")
            for argument in ("--shard", format_shard(deployment, name))
        ]
        repetition = deployment.run("recover-config", "--yes", *shards, check=False)
        print(
            f"recover-config with both shards exits with {repetition.returncode}: "
            f"{repetition.stderr[-300:]}"
        )
        return f"depots.scans has {count} of 100 documents, without an error"


run_case(case)
