"""The repetition of `restore --shard` brings back documents that clients deleted (B1, V5).

A unique index refuses one document, so the first run loads the rest and says to repeat it. Clients
then delete restored documents. Expected: they stay deleted after the repetition.
--control omits the conflict, so that the first run completes and the second is refused.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def case():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.create_index("code", unique=True)
        parcels.insert_many({"_id": key, "code": key} for key in range(100))
        backup_directory = take_backup(deployment)
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "--yes", "shard0")
        if not IS_CONTROL:
            parcels.insert_one({"_id": "conflict", "code": 99})

        def restore_shard():
            arguments = ["--input", backup_directory, "--shard", "shard0"]
            result = run_waybill("restore", *deployment.target_arguments, *arguments, check=False)
            print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
            return result.returncode

        restore_shard()
        assert parcels.delete_many({"_id": {"$lt": 50}}).deleted_count == 50
        parcels.delete_one({"_id": "conflict"})
        exit_status = restore_shard()
        count = parcels.count_documents({"_id": {"$lt": 50}})
        return f"{count} deleted documents returned, exit status {exit_status}" if count else None


run_case(case)
