"""roll-forward takes an I/O error on a replica set's archive directory for an empty archive.

100 documents are inserted after a backup, and archived. One access() of shard0's archive directory
fails with EIO.

Expected (K3, K10): all 100 documents, or a failure that names the error.
Got: exit status 0, "The archive ends at <the backup's time>", and no document.
--control omits the fault.
"""

import os

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from single_fault import IO_ERROR, SingleFault


def case():
    with Cluster(1, 1) as cluster:
        with Archiver(cluster, BASE_PORT + 100) as archiver:
            archiver.wait_for_present()
            backup = take_backup(cluster)
            cluster.connect().test.parcels.insert_many([{"_id": key} for key in range(100)])
            archiver.wait_for_present()
        output = os.path.join(cluster.root, "output")
        fault = SingleFault(cluster.root)
        if not IS_CONTROL:
            fault.arm(archiver.archive_directory, IO_ERROR, "access,stat", "/shard0-")
        result = roll_forward(backup, archiver.archive_directory, output)
        print("fault:", (fault.disarm() or "none").partition(" @")[0])
        if result.returncode != 0:
            assert fault.has_fired(), result.stderr
            return None
        if (document_count := len(read_backup_documents(output))) != 100:
            return (
                f"roll-forward exited with 0 and wrote {document_count} of 100 "
                f"documents:\n{result.stdout}{result.stderr}"
            )


run_case(case)
