"""A backup taken while a shard rebuilds a lost unique index cannot be restored (K3).

A follower is down while a duplicate is deleted and the index is built. The other two then lose
their disks. Expected: a backup fails or can be restored. --control takes it after the repair.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from recovery_support import call_or_none, lose_majority

DOCUMENT_COUNT = 4000


def case():
    with Deployment(1, 1) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels
        # The arrays prolong the build, as a large collection would.
        parcels.insert_many(
            {"_id": key, "tags": list(range(key * 200, key * 200 + 200))}
            for key in range(DOCUMENT_COUNT)
        )
        parcels.insert_one({"_id": "duplicate", "tags": DOCUMENT_COUNT * 200 - 1})
        primary, _, survivor = deployment.wait_for_members("shard0")
        last_index = deployment.get_status()[primary.name]["applied_index"]
        wait_until(
            lambda: deployment.get_status()[survivor.name]["applied_index"] >= last_index,
            "the survivor to hold every document",
        )
        survivor.stop()
        parcels.delete_one({"_id": "duplicate"})
        parcels.create_index("tags", unique=True)
        lose_majority(deployment, survivor)
        if IS_CONTROL:
            wait_until(
                lambda: call_or_none("count", parcels.estimated_document_count), "the repair"
            )
        target, directory = deployment.target_arguments, f"{deployment.root}/backup"
        if run_waybill("backup", *target, "--output", directory, check=False).returncode != 0:
            return None
        arguments = ["--input", directory, "--collection", "app.parcels", "--as", "app.copy"]
        result = run_waybill("restore", *target, *arguments, check=False)
        return result.returncode != 0 and result.stderr.splitlines()[-1]


run_case(case)
