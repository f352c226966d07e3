"""One failed read at the archiver's start leaves a permanent gap, although the log holds every
missing change.

The log has been trimmed once, as in any cluster that has run for a while. The archiver stops, 100
documents are inserted, and it starts again a second later. Its first read of shard0's archive file
fails with EIO, once. It then starts from time 0, is told that this history is lost, and skips to
the present.

Expected (K9, K10): it repeats the read or exits, and a roll-forward has the 100 documents.
Got: `archive_gap`, and no earlier backup can be rolled past the restart.
With --untrimmed-log it logs no gap, but archives from time 0 into a file that roll-forward omits,
which then fails too.
--control omits the fault.
"""

import os
import sys
import time

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from single_fault import IO_ERROR, SingleFault


def case():
    with Cluster(1, 1, log_window_bytes="1MiB", cache_bytes="8MiB") as cluster:
        database = cluster.connect().test
        for _ in range(0 if "--untrimmed-log" in sys.argv else 80):
            database.others.insert_many([{"label": os.urandom(10_000)} for _ in range(10)])
        database.others.drop()
        fault = SingleFault(cluster.root)
        with Archiver(cluster, BASE_PORT + 100) as archiver:
            archiver.wait_for_present()
            backup = take_backup(cluster)
            archiver.wait_for_present()
            if "--untrimmed-log" in sys.argv:
                # The first file starts at time 0 too.
                archiver.stop()
                archiver.start()
                archiver.wait_for_present()
            archiver.stop()
            database.parcels.insert_many([{"_id": key} for key in range(100)])
            time.sleep(1)
            if not IS_CONTROL:
                fault.arm(archiver.archive_directory, IO_ERROR, "read", "/shard0-")
            archiver.start()
            time.sleep(2)
            print("fault:", (fault.disarm() or "none").partition(" @")[0])
            if archiver.process.poll() is not None:
                archiver.start()
            archiver.wait_for_present()
        output = os.path.join(cluster.root, "output")
        result = roll_forward(backup, archiver.archive_directory, output)
        document_count = len(read_backup_documents(output)) if result.returncode == 0 else 0
        if document_count != 100:
            return (
                f"roll-forward exited with {result.returncode} and wrote {document_count} of "
                "100 documents:\n"
                f"{result.stdout}{result.stderr}The archiver logged:\n{archiver.read_log()}"
            )


run_case(case)
