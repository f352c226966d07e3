"""K9, K10: two archivers share a directory, and the one that started later stops.

Expected: `roll-forward` without --before ends at the latest archived time, and holds all 200
documents.
Got: it exits with 0, says that the archive ends where the stopped archiver's files end, and holds
100 documents.
--control: the second archiver never runs.
"""

import os

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        collection = cluster.connect().test.items
        archiver.wait_for_present()
        backup_directory = take_backup(cluster)
        collection.insert_many({"_id": index} for index in range(100))
        archiver.wait_for_present()
        if not IS_CONTROL:
            with Archiver(cluster, BASE_PORT + 191) as second_archiver:
                second_archiver.wait_for_present()
        collection.insert_many({"_id": index} for index in range(100, 200))
        archiver.wait_for_present()
        archiver.wait_for_present()
        print("archiver's metrics:", archiver.read_gauges())
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        print(result.stdout, result.stderr)
        document_count = len(read_backup_documents(output_directory))
        if document_count != 200:
            return (
                f"roll-forward exited with {result.returncode} and holds {document_count} of 200 "
                "archived documents"
            )


run_case(case)
