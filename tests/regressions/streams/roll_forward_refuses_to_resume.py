"""`roll-forward --resume` is killed once it has recorded its progress. The same command then fails,
and advises itself. --control empties the output directory first.
"""

import os
import shutil
import subprocess

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case
from recovery_support import pause_when

DOCUMENT_COUNT = 30_000


def check_resumption():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 90) as archiver,
    ):
        archiver.wait_for_present()
        backup_directory = take_backup(cluster)
        cluster.connect().ravelo.parcels.insert_many(
            {"_id": key, "label": os.urandom(1000)} for key in range(DOCUMENT_COUNT)
        )
        archiver.wait_for_present()
        output_directory = os.path.join(cluster.root, "rolled")
        progress_path = os.path.join(output_directory, "roll-forward-progress")
        command = [WAYBILL, "roll-forward", "--input", backup_directory, "--resume"]
        command += ["--archive", archiver.archive_directory, "--output", output_directory]
        # An attempt can end before it is paused.
        while not os.path.exists(progress_path) or "manifest" in os.listdir(output_directory):
            shutil.rmtree(output_directory, ignore_errors=True)
            process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            pause_when(process, lambda: os.path.exists(progress_path))
            process.kill()
            if process.wait() > 0:
                raise RuntimeError(f"the first attempt exited with {process.returncode}")
        if IS_CONTROL:
            shutil.rmtree(output_directory)
        result = roll_forward(
            backup_directory, archiver.archive_directory, output_directory, "--resume"
        )
        document_count = len(read_backup_documents(output_directory))
        if result.returncode != 0 or document_count != DOCUMENT_COUNT:
            return f"exit status {result.returncode}, {document_count} documents: {result.stderr}"


run_case(check_resumption)
