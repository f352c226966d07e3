"""K12: `roll-forward` holds every archived update of one large document in memory, although the
cluster has only 1 MB of data. The manual says "about 1 GiB"; this script accepts 1.5 GiB.

Trigger: updates that set one field of a document of 1 MB. Each is logged as a patch, the document
is never logged whole again, and all of its changes go to one partition. `--control` writes the same
contents as replacements.
"""

import os
import subprocess

from archive_support import Archiver, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case

UPDATE_COUNT, FIELD_BYTES, MAX_MEMORY_MIB = 5000, 450_000, 1536


def check_memory():
    with Deployment(shard_count=1) as deployment, Archiver(deployment, BASE_PORT + 99) as archiver:
        routes = deployment.connect().shop.routes
        document = {"_id": 1, "plan": "p" * 550_000, "forecast": ""}
        routes.insert_one(document)
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        for number in range(UPDATE_COUNT):
            change = {"forecast": f"{number:05}" * (FIELD_BYTES // 5)}
            if IS_CONTROL:
                routes.replace_one({"_id": 1}, document | change)
            else:
                routes.update_one({"_id": 1}, {"$set": change})
        archiver.wait_for_present()
        command = [WAYBILL, "roll-forward", "--input", backup_directory]
        command += ["--archive", archiver.archive_directory]
        command += ["--output", os.path.join(deployment.root, "rolled")]
        _, status, usage = os.wait4(subprocess.Popen(command).pid, 0)
        assert status == 0, status
        memory_mib = usage.ru_maxrss // 1024
        print(f"peak resident memory: {memory_mib} MiB")
        return f"roll-forward used {memory_mib} MiB" if memory_mib > MAX_MEMORY_MIB else None


run_case(check_memory)
