"""`restore --shard` refuses the backup from which a collection was restored, if another cluster
took it (operations.md: "A collection that `waybill restore` has created since the latest backup is
loaded only from the backup that it came from").

A collection is dropped and restored from another cluster's backup. Its shard is then lost and
reset. With the cluster's own backup, the command fails and asks for the other, which it refuses.
Expected: one of the two backups refills the collection, and the command exits with 0.
--control restores the collection from the cluster's own backup.
"""

import tempfile

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data

DOCUMENT_COUNT = 100


def insert_parcels(deployment):
    parcels = deployment.connect().app.parcels
    parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
    return parcels


def case():
    with tempfile.TemporaryDirectory() as root:
        source_backup = f"{root}/source"
        with Deployment(1, 1) as source:
            insert_parcels(source)
            run_waybill("backup", *source.target_arguments, "--output", source_backup)
        with Deployment(1, 1) as deployment:

            def restore_backup(backup, *arguments):
                target = [*deployment.target_arguments, "--input", backup]
                result = run_waybill("restore", *target, *arguments, check=False)
                print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
                return result.returncode

            parcels = insert_parcels(deployment)
            own_backup = take_backup(deployment)
            origin_backup = own_backup if IS_CONTROL else source_backup
            parcels.drop()
            assert restore_backup(origin_backup, "--collection", "app.parcels") == 0
            reboot_set(deployment, "shard0", remove_data)
            deployment.run("reset-shard", "--yes", "shard0")
            exit_statuses = [
                restore_backup(backup, "--shard", "shard0")
                for backup in (own_backup, origin_backup)
            ]
            count = parcels.count_documents({})
            if 0 in exit_statuses and count == DOCUMENT_COUNT:
                return None
            return f"exit statuses {exit_statuses}; {count} of {DOCUMENT_COUNT} documents"


run_case(case)
