"""K10, K11: a frame of the archive is damaged, and a new backup is taken, as the manual advises.

Expected: `roll-forward` of the new backup holds the 100 later documents, because it crosses no
damaged frame.
Got: it fails with the same damaged file. The archiver keeps appending to that file for up to an
hour, with current metrics, and nothing after the damage can be read.
--control: no frame is damaged.
"""

import glob
import os

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case

FIRST_BODY_OFFSET = 18


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        for _ in range(3):
            archiver.wait_for_present()
        if not IS_CONTROL:
            with open(
                max(glob.glob(os.path.join(archiver.archive_directory, "shard0-*", "*.changes"))),
                "r+b",
            ) as file:
                byte = os.pread(file.fileno(), 1, FIRST_BODY_OFFSET)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 1]), FIRST_BODY_OFFSET)
        backup_directory = take_backup(cluster)
        cluster.connect().test.items.insert_many({"_id": index} for index in range(100))
        archiver.wait_for_present()
        archiver.wait_for_present()
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        if len(read_backup_documents(output_directory)) != 100:
            return (
                f"roll-forward of a backup from after the damage exited with {result.returncode}: "
                f"{result.stderr.strip()}"
            )


run_case(case)
