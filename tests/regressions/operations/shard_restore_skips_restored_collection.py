"""`restore --shard` leaves out a collection that was dropped and restored, and exits with 0 (K3).

Expected: the backup from which the collection was restored refills it, also after a rename. Another
backup of the dropped collection makes the command fail. A collection that clients have created
under the name of a dropped one stays lost. --control drops no collection.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data

DOCUMENT_COUNT = 100


def case():
    with Deployment(1, 1) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        for name in ("parcels", "depots", "scratch"):
            client.app[name].insert_many({"_id": key, "hub": key} for key in range(DOCUMENT_COUNT))
        monday = take_backup(deployment, "monday")
        tuesday = take_backup(deployment, "tuesday")

        def restore_backup(backup, *arguments):
            target = [*deployment.target_arguments, "--input", backup]
            result = run_waybill("restore", *target, *arguments, check=False)
            print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
            return result.returncode

        def count_documents():
            return [client.app[name].count_documents({}) for name in ("parcels", "depots")]

        client.app.scratch.drop()
        client.app.scratch.insert_one({})
        if not IS_CONTROL:
            client.app.parcels.drop()
            assert restore_backup(monday, "--collection", "app.parcels") == 0
            assert restore_backup(monday, "--collection", "app.depots", "--as", "app.copy") == 0
            client.app.copy.rename("depots", dropTarget=True)
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "shard0", "--yes")

        for backup in (tuesday, monday):
            if restore_backup(backup, "--shard", "shard0") != 1:
                return "the command succeeds although app.scratch is lost"
        if count_documents() != [DOCUMENT_COUNT] * 2:
            return f"the collections have {count_documents()} documents"
        deployment.run("accept-loss", "shard0", "--ranges", "--yes")
        count = client.app.scratch.count_documents({})
        return count > 0 and f"{count} documents of a dropped collection have returned"


run_case(case)
