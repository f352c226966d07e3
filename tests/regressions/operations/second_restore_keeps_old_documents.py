"""V5, K3, K10: restore --shard with a later backup, after another one has been loaded,
keeps the first backup's versions and deleted documents. It exits with 0, and prints that only the
writes after the later backup are lost. --control omits the first restore. With --unfinished, a
later unique index makes the first restore fail.
"""

import os
import sys

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def check_second_restore():
    with Deployment(shard_count=1) as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        shipments = deployment.connect().ravelo.shipments
        shipments.insert_many(
            {"_id": key, "label": key % 90, "state": "created"} for key in range(100)
        )
        archiver.wait_for_present()
        monday = take_backup(deployment, "monday")
        shipments.update_many({}, {"$set": {"state": "delivered"}})
        shipments.delete_many({"_id": {"$lt": 20}})
        shipments.insert_one({"_id": 100, "state": "delivered"})
        shipments.create_index("label", unique="--unfinished" in sys.argv)
        expected = list(shipments.find())
        archiver.wait_for_present()
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "shard0", "--yes")
        rolled = os.path.join(deployment.root, "rolled")
        assert roll_forward(monday, archiver.archive_directory, rolled).returncode == 0
        for backup in [rolled] if IS_CONTROL else [monday, rolled]:
            arguments = [*deployment.target_arguments, "--input", backup, "--shard", "shard0"]
            result = run_waybill("restore", *arguments, check=False)
            print(os.path.basename(backup), "exit", result.returncode, result.stdout, result.stderr)
        assert result.returncode == 0 or "--unfinished" not in sys.argv
        if result.returncode == 0 and list(shipments.find()) != expected:
            old_count = shipments.count_documents({"_id": {"$gte": 20}, "state": "created"})
            deleted_count = shipments.count_documents({"_id": {"$lt": 20}})
            return f"{old_count} old versions and {deleted_count} deleted documents remain"


run_case(check_second_restore)
