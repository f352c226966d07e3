"""The repetition of a killed `restore --shard` brings back documents that clients deleted (B1, V5).

The command is killed several times during its load. Each time, a client deletes what has been
loaded. A unique index refuses some documents until the last run.
Expected: every document of the backup is inserted exactly once. --control kills no command.
With --other-backup, the killed commands load a later backup. An earlier one is then tried, which
must fail and bring back nothing, and must still be restorable under another name.
"""

import subprocess
import sys

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from recovery_support import pause_when, reboot_set, remove_data

DOCUMENT_COUNT = 20_000
KILL_COUNT = 4
DOCUMENTS_PER_RUN = 2500
REFUSED_KEYS = range(7, DOCUMENT_COUNT, 1000)
RESTORED_FILTER = {"_id": {"$type": "int"}}


def delete_restored(parcels):
    keys = parcels.distinct("_id", RESTORED_FILTER)
    assert parcels.delete_many({"_id": {"$in": keys}}).deleted_count == len(keys)
    return keys


def case():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.create_index("code", unique=True)
        parcels.insert_many(
            {"_id": key, "code": key, "padding": "x" * 500} for key in range(DOCUMENT_COUNT)
        )
        prefix = [WAYBILL, "restore", *deployment.target_arguments, "--shard", "shard0", "--input"]
        first_backup = take_backup(deployment)
        command = [*prefix, first_backup]
        if "--other-backup" in sys.argv:
            parcels.update_one({"_id": 0}, {"$set": {"is_delivered": True}})
            command = [*prefix, take_backup(deployment, "later")]
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "shard0", "--yes")
        parcels.insert_many({"_id": f"conflict{key}", "code": key} for key in REFUSED_KEYS)

        keys = []
        for _ in range(0 if IS_CONTROL else KILL_COUNT):
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL)
            try:
                pause_when(
                    process, lambda: parcels.count_documents(RESTORED_FILTER) >= DOCUMENTS_PER_RUN
                )
            finally:
                process.kill()
            keys += delete_restored(parcels)
            print(f"exit status {process.wait()}, {len(keys)} documents deleted")
        if "--other-backup" in sys.argv and not IS_CONTROL:
            result = run_waybill(*prefix[1:], first_backup, check=False)
            output = result.stdout + result.stderr
            assert result.returncode == 1, output
            if count := parcels.count_documents({"_id": {"$in": keys}}):
                return f"{count} deleted documents have returned from the other backup"
            assert "partly loaded" in output, output
            arguments = ["--input", first_backup, "--collection", "app.parcels", "--as", "app.copy"]
            run_waybill("restore", *deployment.target_arguments, *arguments)
            assert parcels.database.copy.count_documents({}) == DOCUMENT_COUNT
        assert subprocess.run(command, check=False).returncode == 1
        if not IS_CONTROL:
            keys += delete_restored(parcels)
        if len(keys) != len(set(keys)):
            return f"{len(keys) - len(set(keys))} deleted documents have returned"
        parcels.delete_many({"_id": {"$type": "string"}})
        assert subprocess.run(command, check=False).returncode == 0
        keys += delete_restored(parcels)
        if sorted(keys) != list(range(DOCUMENT_COUNT)):
            return f"{len(keys)} inserts of {len(set(keys))} documents, expected {DOCUMENT_COUNT}"
        return None


run_case(case)
