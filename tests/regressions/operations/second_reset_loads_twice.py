"""After two resets of a shard, one `restore --shard` loads every document twice (B1, V5).

The successors of a lost shard are emptied and reset again before the restore. While the command
is paused, a client deletes documents that it has loaded (deleted_count confirms them).
Expected: they stay deleted. --control resets the shard once.
"""

import signal
import subprocess

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import pause_when, reboot_set, remove_data

DOCUMENT_COUNT = 40_000


def case():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_many({"_id": key, "pad": "x" * 500} for key in range(DOCUMENT_COUNT))
        backup_directory = take_backup(deployment)
        for _ in range(1 if IS_CONTROL else 2):
            reboot_set(deployment, "shard0", remove_data)
            deployment.run("reset-shard", "--yes", "shard0")
        parcels.count_documents({})
        arguments = [*deployment.target_arguments, "--input", backup_directory, "--shard", "shard0"]
        restore = subprocess.Popen([WAYBILL, "restore", *arguments])
        try:
            pause_when(restore, parcels.find_one)
            deleted_keys = [document["_id"] for document in parcels.find(limit=20)]
            assert deleted_keys, "the restore has loaded no document"
            result = parcels.delete_many({"_id": {"$in": deleted_keys}})
            assert result.deleted_count == len(deleted_keys)
            restore.send_signal(signal.SIGCONT)
            exit_status = restore.wait()
        finally:
            restore.kill()
        count = parcels.count_documents({"_id": {"$in": deleted_keys}})
        if count:
            return f"{count} of {len(deleted_keys)} deleted returned, exit status {exit_status}"
        count, expected_count = parcels.count_documents({}), DOCUMENT_COUNT - len(deleted_keys)
        if exit_status != 0 or count != expected_count:
            return f"exit status {exit_status}, with {count} of {expected_count} documents"
        return None


run_case(case)
