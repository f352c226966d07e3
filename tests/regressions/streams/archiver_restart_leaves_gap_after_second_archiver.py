"""K9: an archiver that is up to date restarts within a second, some time after a second archiver
stopped.

Expected: it continues where the files end, and `roll-forward` holds all documents.
Got: it resumes at the end of the stopped archiver's files, which the log no longer reaches, logs
archive_gap and skips to the present. The 10 inserts during its restart, which the log still holds,
are never archived, and no roll-forward of the backup passes that time.
--control: the second archiver never runs.
"""

import os
import time

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case


def case():
    with (
        Cluster(shard_count=1, router_count=1, log_window_bytes="32MiB") as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        collection = cluster.connect().test.items
        archiver.wait_for_present()
        backup_directory = take_backup(cluster)
        if not IS_CONTROL:
            with Archiver(cluster, BASE_PORT + 191) as second_archiver:
                second_archiver.wait_for_present()
        for _ in range(16):
            collection.insert_many({"padding": "x" * 50_000} for _ in range(100))
            archiver.wait_for_present()
        assert "archive_gap" not in archiver.read_log()
        archiver.stop()
        collection.insert_many({} for _ in range(10))
        time.sleep(1)
        archiver.start()
        archiver.wait_for_present()
        print("archiver's log:", archiver.read_log())
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        print(result.stdout, result.stderr)
        document_count = len(read_backup_documents(output_directory))
        if document_count != 1610:
            return (
                f"roll-forward exited with {result.returncode} and holds {document_count} of 1610 "
                f"documents: {result.stderr.strip()}"
            )


run_case(case)
