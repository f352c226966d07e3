"""K7: a restore drops an index that a client creates while the collection loads.

--control creates the index after the restore.
"""

import signal
import subprocess

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import pause_when


def check_restore():
    with Deployment() as deployment:
        database = deployment.connect().shop
        database.parcels.insert_many({"text": "x" * 500} for _ in range(100_000))
        database.parcels.create_index("depot")
        arguments = [*deployment.target_arguments, "--input", take_backup(deployment)]
        database.parcels.drop()
        process = subprocess.Popen([WAYBILL, "restore", *arguments])
        if IS_CONTROL:
            process.wait()
        else:
            pause_when(process, lambda: "parcels" in database.list_collection_names())
        database.parcels.create_index("token", unique=True, sparse=True)
        process.send_signal(signal.SIGCONT)
        exit_status = process.wait(timeout=120)
        names = sorted(database.parcels.index_information())
        if exit_status != 0 or names != ["_id_", "depot_1", "token_1"]:
            return f"restore exited with {exit_status}, and left the indexes {names}"
        return None


run_case(check_restore)
