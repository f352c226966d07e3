"""restore --shard after a shard's second reset loads documents, but reports that it changed none.

The first loss is restored from a plain backup. After the second loss the operator uses that backup
rolled forward to the first loss, which is the latest state that the archive can give.

Expected: the restore exits with 0, and a repetition is refused without an effect.
Got: it inserts the documents, prints that the collection "is left unchanged" and exits with 1. It
is never recorded as complete, so a repetition inserts documents that clients have deleted since.
--control restores the first loss from the rolled backup too.
"""

import os

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def reset_shard(deployment):
    reboot_set(deployment, "shard0", remove_data)
    deployment.run("reset-shard", "shard0", "--yes")


def restore_shard(deployment, backup):
    arguments = [*deployment.target_arguments, "--input", backup, "--shard", "shard0"]
    result = run_waybill("restore", *arguments, check=False)
    print(os.path.basename(backup), "exit", result.returncode, result.stdout, result.stderr)
    return result.returncode


def case():
    with Deployment(shard_count=1) as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        shipments = deployment.connect().ravelo.shipments
        shipments.insert_many({"_id": key, "state": "created"} for key in range(100))
        archiver.wait_for_present()
        monday, rolled = take_backup(deployment, "monday"), os.path.join(deployment.root, "rolled")
        shipments.update_many({}, {"$set": {"state": "delivered"}})
        archiver.wait_for_present()
        reset_shard(deployment)
        assert roll_forward(monday, archiver.archive_directory, rolled).returncode == 0
        assert restore_shard(deployment, rolled if IS_CONTROL else monday) == 0
        reset_shard(deployment)
        exit_status = restore_shard(deployment, rolled)
        assert shipments.count_documents({"state": "delivered"}) == 100
        assert shipments.delete_many({"_id": {"$lt": 20}}).deleted_count == 20
        restore_shard(deployment, rolled)
        returned_count = shipments.count_documents({"_id": {"$lt": 20}})
        if exit_status != 0 or returned_count != 0:
            return f"exit status {exit_status}; {returned_count} deleted documents returned"
    return None


run_case(case)
