"""After two resets, `restore --shard` with another backup undoes deletes (V5, B1; operations.md:
"once a collection's load has begun, another backup leaves it unchanged").

A shard is reset twice. The command is killed during its load, a client deletes what it has loaded,
and the command is repeated with an earlier backup. It prints that the collection is left unchanged,
and then loads all of it for the first loss.
Expected: the deleted documents stay deleted. --control resets the shard once.
"""

import subprocess

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from recovery_support import pause_when, reboot_set, remove_data

DOCUMENT_COUNT = 40_000


def case():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_many({"_id": key, "padding": "x" * 500} for key in range(DOCUMENT_COUNT))
        monday = take_backup(deployment, "monday")
        parcels.update_one({"_id": 0}, {"$set": {"is_delivered": True}})
        tuesday = take_backup(deployment, "tuesday")
        for _ in range(1 if IS_CONTROL else 2):
            reboot_set(deployment, "shard0", remove_data)
            deployment.run("reset-shard", "--yes", "shard0")
        assert parcels.find_one() is None
        arguments = ["restore", *deployment.target_arguments, "--shard", "shard0", "--input"]
        with subprocess.Popen([WAYBILL, *arguments, tuesday]) as process:
            try:
                pause_when(process, parcels.find_one)
            finally:
                process.kill()
        print(f"the interrupted restore exits with {process.returncode}")
        keys = [document["_id"] for document in parcels.find({}, {"_id": 1}, limit=100)]
        assert keys, "the restore has loaded no document"
        assert parcels.delete_many({"_id": {"$in": keys}}).deleted_count == len(keys)
        result = run_waybill(*arguments, monday, check=False)
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        count = parcels.count_documents({"_id": {"$in": keys}})
        if count > 0:
            return f"{count} of {len(keys)} deleted documents have returned"
        assert result.returncode == 1
        assert "partly loaded" in result.stdout + result.stderr
        run_waybill(*arguments, tuesday)
        count, expected_count = parcels.count_documents({}), DOCUMENT_COUNT - len(keys)
        return count != expected_count and f"{count} documents, expected {expected_count}"


run_case(case)
