"""G1, G3, G9: a backup has documents with an array in `depot`. The application corrects them, so
that the global index {customer: 1, depot: 1} can be created. Their shard is then lost and restored.

Expected: the command refuses those documents, or every query finds them.
Got: it exits with 0. The documents are served by _id and have no entries, so look-ups miss them for
good, and verifyGlobalIndex reports valid and complete.
--control corrects the documents before the backup.
"""

import os

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from recovery_support import reset_shard, restore_shard

DOCUMENT_COUNT = 100


def check_restore():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
        parcels.insert_many(
            {
                "_id": key,
                "customer": key % 2,
                "depot": ["north", "south"] if key % 5 == 0 else "north",
            }
            for key in range(DOCUMENT_COUNT)
        )

        def correct_documents():
            parcels.update_many({"depot": {"$type": "array"}}, {"$set": {"depot": "south"}})

        if IS_CONTROL:
            correct_documents()
        backup = os.path.join(deployment.root, "backup")
        run_waybill("backup", *deployment.target_arguments, "--output", backup)
        correct_documents()
        parcels.create_index([("customer", 1), ("depot", 1)], name="customer", **{"global": True})

        reset_shard(deployment, "shard1")
        if restore_shard(deployment, "shard1", backup).returncode != 0:
            assert not IS_CONTROL, "the restore failed"
            deployment.run("accept-loss", "shard1", "--ranges", "--yes")

        def verify_complete_index():
            reply = client.ravelo.command("verifyGlobalIndex", "parcels", index="customer")
            return reply if reply["complete"] else None

        verification = wait_until(verify_complete_index, "the rebuild")
        stored_ids = {document["_id"] for document in parcels.find() if document["customer"] == 0}
        missing_ids = stored_ids - {document["_id"] for document in parcels.find({"customer": 0})}
        if not missing_ids:
            return None
        return (
            f"the look-up misses {sorted(missing_ids)} of {len(stored_ids)} documents; "
            f"verifyGlobalIndex has valid={verification['valid']}"
        )


run_case(check_restore)
