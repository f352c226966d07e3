"""A `restore --shard` that is killed above the limit of refused documents undoes deletes (V5, B1).

The backup has three files, so each has a third of the limit of 100,000 refused documents. A unique
index refuses more than that of one file. All conflicts but those of the first batches are removed,
and the repetition is killed after its first inserts. A client deletes those documents.
Expected: they stay deleted after the next repetition. --control stays below the limit.
"""

import subprocess

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import pause_when, reboot_set, remove_data

DOCUMENT_COUNT = 30_000 if IS_CONTROL else 40_000
REMAINING_CONFLICT_COUNT = 10_000


def case():
    with Deployment(3, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"code": 1}, unique=True)
        for code, shard_name in [(DOCUMENT_COUNT + 1, "shard2"), (DOCUMENT_COUNT, "shard1")]:
            client.admin.command("split", "app.parcels", middle={"code": code})
            client.admin.command("moveRange", "app.parcels", min={"code": code}, toShard=shard_name)
        parcels = client.app.parcels
        parcels.insert_many(
            {"_id": key, "code": key, "padding": "x" * 100} for key in range(DOCUMENT_COUNT)
        )
        command = [WAYBILL, "restore", *deployment.target_arguments, "--shard", "shard0"]
        command += ["--input", take_backup(deployment)]
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "--yes", "shard0")
        parcels.insert_many({"_id": -1 - key, "code": key} for key in range(DOCUMENT_COUNT))
        assert subprocess.run(command, check=False).returncode == 1
        parcels.delete_many({"code": {"$gte": REMAINING_CONFLICT_COUNT}})

        restored = {"_id": {"$gte": 0}}
        with subprocess.Popen(command) as process:
            try:
                pause_when(process, lambda: parcels.find_one(restored))
            finally:
                process.kill()
        print(f"the interrupted restore exits with {process.returncode}")
        keys = [document["_id"] for document in parcels.find(restored, limit=100)]
        assert keys, "the restore has loaded no document"
        assert parcels.delete_many({"_id": {"$in": keys}}).deleted_count == len(keys)
        assert subprocess.run(command, check=False).returncode == 1
        count = parcels.count_documents({"_id": {"$in": keys}})
        return count > 0 and f"{count} of {len(keys)} deleted documents have returned"


run_case(case)
