"""`restore --shard` leaves out a collection that commit 69cc460 restored, and exits with 0 (K3).

The collection is dropped and restored, and its shard is lost before the next backup. The catalog
has no record of the backup that it came from, as after `recover-config`.
Expected: that backup refills the collection, or the command fails and names the options that do.
--control restores the collection with this release.
"""

import os

from archive_support import take_backup
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data
from saved_state import SavedDeployment

DOCUMENT_COUNT = 100


def create_state(deployment):
    parcels = deployment.connect().app.parcels
    parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
    directory = take_backup(deployment, binary=deployment.binary)
    parcels.drop()
    arguments = ["restore", *deployment.target_arguments, "--input", directory]
    run_waybill(*arguments, "--collection", "app.parcels", binary=deployment.binary)


def case():
    commit = None if IS_CONTROL else "69cc460"
    with SavedDeployment("restored_collection", commit, create_state) as deployment:
        deployment.start_nodes()
        parcels = deployment.connect().app.parcels
        assert parcels.count_documents({}) == DOCUMENT_COUNT
        directory = os.path.join(deployment.root, "backup")
        arguments = ["restore", *deployment.target_arguments, "--input", directory]
        deployment.run("finalize-upgrade")
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "--yes", "shard0")
        result = run_waybill(*arguments, "--shard", "shard0", check=False)
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        if result.returncode != 0:
            assert "--collection app.parcels --as app.parcels" in result.stdout
            names = ["--collection", "app.parcels", "--as", "app.parcels"]
            run_waybill(*arguments, "--shard", "shard0", *names)
        count = parcels.count_documents({})
        return count != DOCUMENT_COUNT and f"exit status 0, with {count} documents"


run_case(case)
