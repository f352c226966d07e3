"""K12, K11: old archive files are deleted by the manual's rule while the archiver is stalled.

The archiver is paused, a backup is taken, the files "last modified before the oldest backup that
you keep began" are deleted, and the archiver continues.
Expected: `roll-forward` of that backup holds the 100 later documents.
Got: the archiver appends to the deleted files for up to an hour. Its metrics are current and it
logs nothing, but the archive has no change at all.
--control: the archiver is not paused.
"""

import glob
import os
import signal
import time

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        archiver.wait_for_present()
        archiver.wait_for_present()
        if not IS_CONTROL:
            archiver.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        backup_start_time = time.time()
        backup_directory = take_backup(cluster)
        for path in glob.glob(os.path.join(archiver.archive_directory, "*", "*.changes")):
            if os.path.getmtime(path) < backup_start_time:
                os.remove(path)
        archiver.process.send_signal(signal.SIGCONT)
        cluster.connect().test.items.insert_many({"_id": index} for index in range(100))
        archiver.wait_for_present()
        archiver.wait_for_present()
        print("complete time:", archiver.read_gauges(), "log:", repr(archiver.read_log()))
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        print(result.stdout, result.stderr)
        document_count = len(read_backup_documents(output_directory))
        if document_count != 100:
            return (
                f"the metrics are current, but roll-forward exited with {result.returncode} and "
                f"holds {document_count} of 100 documents"
            )


run_case(case)
