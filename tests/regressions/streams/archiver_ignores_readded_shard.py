"""K9, K10, K11: a shard is removed and then added again with the same members, while the archiver
runs.

Expected: the archiver copies the shard's later writes, so `roll-forward` holds all 200 documents. A
refusal of addShard is accepted too.
Got: the archiver never reads the shard again. Its metric stays +Inf and it logs nothing, so no
alert fires, and every roll-forward ends at the addShard.
--control: the shard is not removed.
"""

import os
import time

from archive_support import Archiver, read_backup_documents, remove_shard, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with (
        Cluster(shard_count=2, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        client = cluster.connect()
        archiver.wait_for_present()
        if not IS_CONTROL:
            address = client.config.shards.find_one({"_id": "shard1"})["host"]
            remove_shard(client, "shard1")
            archiver.wait_for_present()
            try:
                client.admin.command("addShard", address)
            except OperationFailure as error:
                print("addShard was refused:", error)
                return None
        backup_directory = take_backup(cluster)
        client.admin.command("shardCollection", "test.items", key={"_id": "hashed"})
        client.test.items.insert_many({"_id": index} for index in range(200))
        archiver.wait_for_present()
        time.sleep(5)
        print("complete time:", archiver.read_gauges())
        print("gap time:", archiver.read_gauges("waybill_archive_gap_timestamp_seconds"))
        print("archiver's log:", repr(archiver.read_log()))
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        print(result.stdout, result.stderr)
        document_count = len(read_backup_documents(output_directory))
        if document_count != 200:
            return (
                f"roll-forward exited with {result.returncode} and holds {document_count} of 200 "
                "documents"
            )


run_case(case)
