"""`restore --shard` leaves out a collection that commit 69cc460 restored, and exits with 0 (K3).

The collection is dropped and restored, and its shard is lost before the next backup. The catalog
has no record of the backup that it came from, as after `recover-config`.
Expected: that backup refills the collection, or the command fails.
--control restores the collection with this release.
"""

import os

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from recovery_support import reboot_set, remove_data

DOCUMENT_COUNT = 100
FIRST_BINARY = WAYBILL if IS_CONTROL else os.environ["WAYBILL_PREVIOUS"]


def case():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        directory = os.path.join(deployment.root, "backup")
        target = deployment.target_arguments
        run_waybill("backup", *target, "--output", directory, binary=FIRST_BINARY)
        parcels.drop()
        arguments = ["restore", *target, "--input", directory]
        run_waybill(*arguments, "--collection", "app.parcels", binary=FIRST_BINARY)
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "--yes", "shard0")
        result = run_waybill(*arguments, "--shard", "shard0", check=False)
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        count = parcels.count_documents({})
        if result.returncode == 0 and count != DOCUMENT_COUNT:
            return f"exit status 0, with {count} of {DOCUMENT_COUNT} documents"
        return None


run_case(case)
