"""A backup during a shard's repair omits documents that the shard holds, and exits with 0 (K1, K3).

A follower is down during shardCollection. The other two then lose their disks, so the config
service repeats the re-keying on the survivor's data.
Expected: a backup waits, fails or holds every document.
--control takes the backup once the shard serves again.
"""

import os

from archive_support import read_backup_documents
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from recovery_support import call_or_none, lose_majority

DOCUMENT_COUNT = 12000


def case():
    with Deployment(1, 1) as deployment:
        client = deployment.connect()
        # The index prolongs the repair, as a large collection would.
        client.app.parcels.create_index("tags")
        client.app.parcels.insert_many(
            {"_id": key, "hub": key, "tags": list(range(100))} for key in range(DOCUMENT_COUNT)
        )
        primary, _, survivor = deployment.wait_for_members("shard0")
        last_index = deployment.get_status()[primary.name]["applied_index"]
        wait_until(
            lambda: deployment.get_status()[survivor.name]["applied_index"] >= last_index,
            "the survivor to hold every document",
        )
        survivor.stop()
        client.app.parcels.update_one({"_id": 0}, {"$set": {"hub": 0}})
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        lose_majority(deployment, survivor)

        def count_documents():
            return call_or_none("count", lambda: client.app.parcels.count_documents({}))

        if IS_CONTROL:
            wait_until(count_documents, "the repair")
        directory = os.path.join(deployment.root, "backup")
        result = run_waybill(
            "backup", *deployment.target_arguments, "--output", directory, check=False
        )
        print(f"backup exits with {result.returncode}: {result.stdout}")
        assert wait_until(count_documents, "the repair") == DOCUMENT_COUNT
        count = len(read_backup_documents(directory))
        if result.returncode == 0 and count != DOCUMENT_COUNT:
            return (
                f"the backup holds {count} of the {DOCUMENT_COUNT} documents that the shard holds"
            )
        return None


run_case(case)
