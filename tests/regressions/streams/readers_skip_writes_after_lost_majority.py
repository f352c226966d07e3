"""S2, S8, K10, K11, V8: a shard recovers from the loss of two disks with its third member, which
was behind.

This is step 1 of "Recover from a lost majority"; trust-disk is not used. A new backup is then
taken, and 100 documents are inserted and acknowledged.
Expected: the roll-forward of the new backup holds them or fails, and an open stream returns them or
fails.
Got: both skip all 100 without an error, a log line or a gap metric. They wait for the log index
that they had reached before the loss.
--resumed stops the archiver and closes the stream during the loss. Both must then report it.
--batch-token then resumes from the last empty batch's token, and not from the last event's.
--control: the third member was not behind.
"""

import os
import sys

from archive_support import (
    Archiver,
    drain_stream,
    read_backup_documents,
    remove_data_and_marker,
    roll_forward,
    take_backup,
)
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure
from recovery_support import accept_lost_entries


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        collection = cluster.connect().test.items
        stream = collection.watch()
        collection.insert_one({"_id": "first"})
        primary, follower, survivor = cluster.wait_for_members("shard0")
        if not IS_CONTROL:
            cluster.kill_node(survivor)
        for index in range(500):
            collection.insert_one({"_id": f"before-{index}"})
        assert len(drain_stream(stream)) == 501
        archiver.wait_for_present()
        is_resumed = "--resumed" in sys.argv
        if is_resumed:
            # A position within the survivor's last second cannot prove the loss.
            collection.insert_one({"_id": "last"})
            (event,) = drain_stream(stream)
            token = stream.resume_token if "--batch-token" in sys.argv else event["_id"]
            archiver.wait_for_present()
            archiver.stop()

        for member in (primary, follower):
            cluster.kill_node(member)
        for member in (primary, follower):
            remove_data_and_marker(cluster, member)
        cluster.run("start", check=False)
        accept_lost_entries(cluster, "shard0")
        cluster.wait_for_members("shard0")
        if is_resumed:
            archiver.start()
        backup_directory = take_backup(cluster)
        for index in range(100):
            collection.insert_one({"_id": f"after-{index}"})
        archiver.wait_for_present()
        archiver.wait_for_present()

        violations = []
        try:
            if is_resumed:
                stream = collection.watch(resume_after=token)
            event_count = len(drain_stream(stream))
            if event_count != 100 or (is_resumed and not IS_CONTROL):
                violations.append(
                    f"the stream returned {event_count} of 100 inserts without an error"
                )
        except OperationFailure as error:
            print("the stream failed:", error)
        gap_times = archiver.read_gauges("waybill_archive_gap_timestamp_seconds")
        if any(gap_times.values()) == IS_CONTROL:
            violations.append(f"the archiver's gap metric is {gap_times}")
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        print(result.stdout, result.stderr)
        document_count = sum(
            document["_id"].startswith("after")
            for document in read_backup_documents(output_directory)
        )
        if result.returncode == 0 and document_count != 100:
            violations.append(
                f"roll-forward exited with 0 and holds {document_count} of 100 inserts"
            )
        return "; ".join(violations)


run_case(case)
