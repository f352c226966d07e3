"""K9, K10, K3: after recover-config, every archiver takes the new config service for a lost shard
and stops archiving it. Its metric is infinite, so no alert fires, and a roll-forward of a new
backup exits with 0 and holds none of the later writes.
--fresh-archive gives the restarted archiver a new directory. --control omits the loss.
"""

import os
import sys
import time

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case
from recovery_support import reboot_set, remove_data, restart_router


def check_roll_forward():
    with Deployment(shard_count=1) as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        client = deployment.connect()
        client.ravelo.shipments.insert_many({"_id": key} for key in range(10))
        archiver.wait_for_present()
        monday = take_backup(deployment, "monday")
        if not IS_CONTROL:
            reboot_set(deployment, "config", remove_data)
            deployment.run("recover-config", "--backup", monday, "--yes")
        # The manual's next steps: restart routers and the archiver, balancerStart, a new backup.
        client = restart_router(deployment)
        archiver.stop()
        if "--fresh-archive" in sys.argv:
            archiver.archive_directory += "-new"
        archiver.start()
        client.admin.command("balancerStart")
        archiver.wait_for_present()
        tuesday = take_backup(deployment, "tuesday")
        client.ravelo.shipments.insert_many({"_id": key} for key in range(10, 100))
        archiver.wait_for_present()
        time.sleep(2)
        print("metrics:", archiver.read_gauges())
        output_directory = os.path.join(deployment.root, "rolled")
        result = roll_forward(tuesday, archiver.archive_directory, output_directory)
        print("exit", result.returncode, result.stdout, result.stderr, archiver.read_log())
        document_count = len(read_backup_documents(output_directory))
        if document_count != 100:
            return f"exit status {result.returncode}, {document_count} of 100 documents"


run_case(check_roll_forward)
