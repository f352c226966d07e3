"""V7: if the config service is lost during a renameCollection with dropTarget, recover-config
completes the drop of the target and abandons the rename. --control omits the loss.
"""

import signal
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, format_shard, reboot_set, remove_data, restart_router


def check_rename():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "ravelo", primaryShard="shard0")
        client.admin.command("shardCollection", "ravelo.shipments", key={"_id": "hashed"})
        client.ravelo.shipments.insert_many({"_id": key} for key in range(100))
        client.ravelo.staging.insert_one({"_id": "staged"})

        def rename():
            call_or_none("rename", lambda: staging.rename("shipments", dropTarget=True))

        # The pause of one of the target's shards lengthens the interval between the two steps.
        staging = client.ravelo.staging
        for member in deployment.sets["shard1"]:
            member.process.send_signal(signal.SIGSTOP)
        threading.Thread(target=rename, daemon=True).start()
        time.sleep(1)
        if not IS_CONTROL:
            deployment.routers[0].stop()
            reboot_set(deployment, "config", remove_data)
        for member in deployment.sets["shard1"]:
            member.process.send_signal(signal.SIGCONT)
        if not IS_CONTROL:
            shards = [f"--shard={format_shard(deployment, name)}" for name in ["shard0", "shard1"]]
            print(deployment.run("recover-config", *shards, "--yes").stdout)
        time.sleep(3)
        names = restart_router(deployment).ravelo.list_collection_names()
        if "shipments" not in names:
            return f"the target is dropped, and the source is not renamed: {names}"


run_case(check_rename)
