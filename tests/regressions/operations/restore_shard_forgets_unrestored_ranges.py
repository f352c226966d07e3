"""V5, K3: restore --shard with a backup that lacks a collection exits with 0 and removes that
collection's lost ranges from the catalog, so the right backup is then refused.
The first backup is an older one, or with --selection the result of roll-forward --collection.
--control omits the first restore.
"""

import os
import sys

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def check_second_restore():
    with Deployment(shard_count=2) as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        client = deployment.connect()
        client.admin.command("enableSharding", "ravelo", primaryShard="shard1")
        client.ravelo.depots.insert_many([{"_id": index} for index in range(10)])
        archiver.wait_for_present()
        wrong_backup = take_backup(deployment, "sunday")
        client.ravelo.shipments.insert_many([{"_id": index} for index in range(100)])
        latest_backup = take_backup(deployment, "monday")
        if "--selection" in sys.argv:
            archiver.wait_for_present()
            wrong_backup = os.path.join(deployment.root, "selection")
            result = roll_forward(
                latest_backup,
                archiver.archive_directory,
                wrong_backup,
                "--collection",
                "ravelo.depots",
            )
            assert result.returncode == 0, result.stderr
        reboot_set(deployment, "shard1", remove_data)
        deployment.run("reset-shard", "shard1", "--yes")
        for backup in [latest_backup] if IS_CONTROL else [wrong_backup, latest_backup]:
            result = run_waybill(
                "restore",
                *deployment.target_arguments,
                "--input",
                backup,
                "--shard",
                "shard1",
                check=False,
            )
            print(
                os.path.basename(backup),
                "exit",
                result.returncode,
                result.stdout,
                result.stderr[-300:],
            )
        document_count = client.ravelo.shipments.count_documents({})
        if document_count != 100:
            return f"{document_count} of 100 shipments after a restore of the latest backup"


run_case(check_second_restore)
