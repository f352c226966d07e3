"""S2, S8, K9, R7: one byte is inverted in an old log segment of a shard's primary. Both followers'
logs are intact.

Expected: a stream that resumes from before that entry returns all 600 events, and a restarted
archiver catches up, from a follower or after a hand-over.
Got: every read goes to the primary and fails. The member stays primary and `cluster status` shows
no problem. The archiver stays behind until the logs are trimmed, and then has a permanent gap.
--control: the byte is inverted in a follower's log.
"""

import glob
import os
import time

from archive_support import Archiver, drain_stream, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

MARKER = b"marker-of-the-damaged-entry"


def invert_marker_byte(data_directory):
    for path in glob.glob(os.path.join(data_directory, "replication", "log", "*.segment")):
        with open(path, "r+b") as file:
            if (offset := file.read().find(MARKER)) >= 0:
                file.seek(offset)
                file.write(bytes([MARKER[0] ^ 0xFF]))
                file.flush()
                os.fsync(file.fileno())
                return
    raise RuntimeError(f"no log file in {data_directory} holds the marker")


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        collection = cluster.connect().test.items
        archiver.wait_for_present()
        backup_directory = take_backup(cluster)
        archiver.wait_for_present()
        archiver.stop()
        with collection.watch() as stream:
            token = stream.resume_token
        collection.insert_one({"text": MARKER.decode()})
        # These push the entry out of the log's cache.
        collection.insert_many({"padding": "x" * 100_000} for _ in range(599))
        primary, follower, _ = cluster.wait_for_members("shard0")
        invert_marker_byte((follower if IS_CONTROL else primary)["data_directory"])

        archiver.start()
        failures = []
        deadline = time.monotonic() + 15
        while True:
            try:
                event_count = len(drain_stream(collection.watch(resume_after=token)))
                if event_count != 600:
                    failures.append(f"the stream returned {event_count} of 600 events")
                break
            except PyMongoError as error:
                if time.monotonic() > deadline:
                    failures.append(
                        f"the stream still fails after 15 s: {getattr(error, 'code', None)} "
                        f"{str(error).partition(', full error')[0]}"
                    )
                    break
                time.sleep(1)
        try:
            archiver.wait_for_present(timeout_s=10)
        except TimeoutError:
            failures.append(f"the archiver is stuck: {archiver.read_log().splitlines()[-1:]}")
        print(
            "status exit code:",
            cluster.run("status", check=False).returncode,
            "primary:",
            primary["name"],
            "then",
            cluster.wait_for_members("shard0")[0]["name"],
        )
        if failures:
            return "; ".join(failures)
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        if len(read_backup_documents(output_directory)) != 600:
            return f"roll-forward lacks documents: {result.stdout} {result.stderr}"


run_case(case)
