"""K9, K11, K12: a removal completes while the archiver restarts, after old archive files were
deleted by the manual's rule.

Expected: the archiver copies the last changes of the removed shard, which still runs, and
`roll-forward` holds the 100 later documents.
Got: the archiver has no source, metric or log line for that shard, and every roll-forward of the
backup ends at the archiver's stop.
--control: no file is deleted.
"""

import glob
import os
import time

from archive_support import Archiver, read_backup_documents, remove_shard, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case


def case():
    with (
        Cluster(shard_count=2, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        client = cluster.connect()
        client.admin.command("removeShard", "shard1")
        archiver.wait_for_present()
        # A restart ends the open files, as the passing of an hour does.
        archiver.stop()
        archiver.start()
        archiver.wait_for_present()
        backup_start_time = time.time()
        backup_directory = take_backup(cluster)
        archiver.wait_for_present()
        for path in glob.glob(os.path.join(archiver.archive_directory, "*", "*.changes")):
            if os.path.getmtime(path) < backup_start_time and not IS_CONTROL:
                os.remove(path)
        archiver.stop()
        time.sleep(1)
        remove_shard(client, "shard1")
        archiver.start()
        client.test.items.insert_many({"_id": index} for index in range(100))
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
