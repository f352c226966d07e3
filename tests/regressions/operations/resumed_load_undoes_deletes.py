"""A load that began before a second loss of its keys undoes deletes when it is resumed (V5, B1).

shard0 is reset, and `restore --shard` with Monday's backup is killed during its load. shard0 is
lost and reset again. Tuesday's backup, also from before both losses, loads every document, but the
command fails with "is left unchanged. Repeat the command with that backup". A client deletes the
documents, and the operator follows that advice.
Expected: the documents stay deleted. --control passes Tuesday's backup to every command.

`moved` needs only one backup: the range moves to shard1 before the second loss, which is shard1's.
The interrupted command is repeated, the client deletes, and `restore --shard shard1` follows.
Its --control begins shard0's load only after the second loss.
"""

import subprocess
import sys

from archive_support import take_backup
from bson import MinKey
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from recovery_support import pause_when, reboot_set, remove_data

DOCUMENT_COUNT = 40_000
IS_MOVED = "moved" in sys.argv


def case():
    with Deployment(2 if IS_MOVED else 1, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels

        def reset_shard(name):
            reboot_set(deployment, name, remove_data)
            deployment.run("reset-shard", "--yes", name)

        def make_arguments(name, backup):
            return ["restore", *deployment.target_arguments, "--shard", name, "--input", backup]

        def restore_shard(name, backup):
            result = run_waybill(*make_arguments(name, backup), check=False)
            print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")

        def interrupt_restore(backup):
            with subprocess.Popen([WAYBILL, *make_arguments("shard0", backup)]) as process:
                try:
                    pause_when(process, parcels.find_one)
                finally:
                    process.kill()
            assert process.returncode < 0, "the restore ended before the kill"

        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        parcels.insert_many({"_id": key, "padding": "x" * 500} for key in range(DOCUMENT_COUNT))
        monday = take_backup(deployment, "monday")
        parcels.update_one({"_id": 0}, {"$set": {"is_delivered": True}})
        tuesday = take_backup(deployment, "tuesday")
        reset_shard("shard0")
        if IS_MOVED:
            if not IS_CONTROL:
                interrupt_restore(tuesday)
            client.admin.command(
                "moveRange", "app.parcels", min={"_id": MinKey()}, toShard="shard1"
            )
            reset_shard("shard1")
            last_restore = ("shard1", tuesday)
        else:
            first_backup = tuesday if IS_CONTROL else monday
            interrupt_restore(first_backup)
            reset_shard("shard0")
            last_restore = ("shard0", first_backup)
        restore_shard("shard0", tuesday)
        keys = [document["_id"] for document in parcels.find({}, sort=[("_id", -1)], limit=100)]
        assert parcels.delete_many({"_id": {"$in": keys}}).deleted_count == len(keys)
        restore_shard(*last_restore)
        count = parcels.count_documents({"_id": {"$in": keys}})
        if count > 0:
            return f"{count} of {len(keys)} deleted documents have returned"
        count, expected_count = parcels.count_documents({}), DOCUMENT_COUNT - len(keys)
        return count != expected_count and f"{count} documents, expected {expected_count}"


run_case(case)
