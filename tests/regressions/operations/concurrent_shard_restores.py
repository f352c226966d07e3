"""Two `restore --shard` commands run at once. The first is paused during its load.

The first argument selects the check:
  same       Both load one backup. After the second has exited with 0, a client deletes every
             document. Expected: none returns. Got: the first inserted them again.
  different  The second loads a later backup. Expected: a command exits with 0 only if every
             document has its backup's version. Got: the first exited with 0, with versions of both.
  repeated   As `different`, but the first command is then killed and repeated. Expected: the
             second fails, and the repetition exits with 0 and only its backup's versions.
--control starts no second command.
"""

import signal
import subprocess
import sys
import time

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until
from recovery_support import reboot_set, remove_data

CHECK = next((argument for argument in sys.argv[1:] if argument != "--control"), "same")
DOCUMENT_COUNT = 40_000


def start_restore(deployment, backup, **options):
    arguments = [*deployment.target_arguments, "--input", backup, "--shard", "shard0"]
    return subprocess.Popen([WAYBILL, "restore", *arguments], stdin=subprocess.DEVNULL, **options)


def pause_restore(process, parcels, version):
    """Pauses `process` once it has inserted a document of `version`."""
    while True:
        process.send_signal(signal.SIGSTOP)
        if (parcels.find_one(sort=[("_id", -1)]) or {}).get("version") == version:
            break
        assert process.poll() is None, "the restore has ended"
        process.send_signal(signal.SIGCONT)
        time.sleep(0.01)
    assert parcels.find_one({"_id": DOCUMENT_COUNT - 1}) is None, "the restore was paused too late"


def case():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_many(
            {"_id": key, "version": 1, "padding": "x" * 500} for key in range(DOCUMENT_COUNT)
        )
        first_backup = second_backup = take_backup(deployment, "first")
        if CHECK != "same":
            parcels.update_many({}, {"$set": {"version": 2}})
            second_backup = take_backup(deployment, "second")
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "shard0", "--yes")

        processes = [first := start_restore(deployment, first_backup)]
        try:
            pause_restore(first, parcels, 1)
            if not IS_CONTROL:
                options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
                processes.append(second := start_restore(deployment, second_backup, **options))
                output = second.communicate(timeout=60)[0]
                print(output)
                assert second.returncode == 0 or "partly loaded" in output, output
                if CHECK == "repeated":
                    if second.returncode == 0:
                        return "the second restore exits with 0 after another backup's load began"
                    for process in processes:
                        process.kill()
                    processes.append(first := start_restore(deployment, first_backup))
                elif second.returncode == 0:
                    assert parcels.delete_many({}).deleted_count == DOCUMENT_COUNT
                else:
                    assert CHECK == "different", "the second restore has failed"
            first.send_signal(signal.SIGCONT)
            wait_until(lambda: first.poll() is not None, "the first restore to exit")
        finally:
            for process in processes:
                process.kill()
        counts = [parcels.count_documents({"version": version}) for version in (1, 2)]
        print(f"the first restore exits with {first.returncode}; counts by version: {counts}")
        if CHECK == "same" and not IS_CONTROL:
            return any(counts) and f"{counts[0]} deleted documents have returned"
        assert sum(counts) == DOCUMENT_COUNT
        if first.returncode != 0:
            return f"the first backup's load is refused; {counts[1]} documents are of the other"
        if counts[1] > 0:
            return f"the restore exits with 0, but {counts[1]} documents are of the other backup"
    return None


run_case(case)
