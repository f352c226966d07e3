"""`restore --shard` takes kept documents with a long _id for refused ones, and its repetition
undoes their deletion (V5, B1).

After the reset, clients insert 1,000 documents of the backup again; each _id has 1,000 bytes. The
collection has no unique index. Expected: the command keeps them and succeeds.
--control uses _id values of 100 bytes.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def case():
    keys = [str(index).zfill(100 if IS_CONTROL else 1000) for index in range(1000)]
    with Deployment(1, 1) as deployment:
        pages = deployment.connect().app.pages
        pages.insert_many({"_id": key, "version": 1} for key in keys)
        backup_directory = take_backup(deployment)
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "--yes", "shard0")
        pages.insert_many({"_id": key, "version": 2} for key in keys)

        def restore_shard():
            arguments = ["--input", backup_directory, "--shard", "shard0"]
            result = run_waybill("restore", *deployment.target_arguments, *arguments, check=False)
            print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
            return result.returncode

        first_status = restore_shard()
        assert pages.delete_many({}).deleted_count == len(keys)
        restore_shard()
        count = pages.count_documents({})
        if first_status != 0 or count:
            return f"first exit status {first_status}; {count} deleted documents returned"
        return None


run_case(case)
