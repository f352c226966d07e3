"""V5, V6: the config service is lost between reset-shard and restore --shard. After recover-config
the restore is refused, and so is another reset-shard. --control keeps the config service.
--immediately: the loss follows the reset before the other shard has logged the new list of shards.
"""

import sys
import time

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data, restart_router


def check_restore():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "ravelo.shipments", key={"_id": "hashed"})
        client.ravelo.shipments.insert_many([{"_id": index} for index in range(100)])
        backup = take_backup(deployment)
        reboot_set(deployment, "shard1", remove_data)
        deployment.run("reset-shard", "shard1", "--yes")
        if "--immediately" not in sys.argv:
            time.sleep(3)
        if not IS_CONTROL:
            reboot_set(deployment, "config", remove_data)
            time.sleep(2)
            result = deployment.run("recover-config", "--yes", "--backup", backup, check=False)
            if result.returncode != 0:
                return f"recover-config failed: {result.stderr[-300:]}"
        result = run_waybill(
            "restore",
            *deployment.target_arguments,
            "--input",
            backup,
            "--shard",
            "shard1",
            check=False,
        )
        document_count = restart_router(deployment).ravelo.shipments.count_documents({})
        if document_count != 100:
            reset = deployment.run("reset-shard", "shard1", "--yes", check=False)
            return f"{document_count} of 100 documents; {result.stderr}{reset.stderr[-120:]}"


run_case(check_restore)
