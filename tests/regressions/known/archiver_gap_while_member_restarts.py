"""K11, S8: the only member whose log reaches back to a reader's position is down for 2 s.

While the archiver is stopped, 10 documents are written and two members get new disks, one after the
other, so their logs begin at a snapshot. The third member is restarted just as the archiver and a
stream resume.
Expected: both wait or fail resumably, and then read all 10 changes from the third member.
Got: the stream fails with 286, and the archiver logs archive_gap and skips to the present, so
roll-forward fails for good.
--control leaves the third member running.
"""

import os
import time

from archive_support import (
    Archiver,
    drain_stream,
    read_backup_documents,
    remove_data_and_marker,
    roll_forward,
    take_backup,
)
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError


def case():
    settings = {"log_window_bytes": "8MiB", "balancer_primary_interval_ms": 0}
    with Cluster(1, 1, **settings) as cluster, Archiver(cluster, BASE_PORT + 190) as archiver:
        archiver.stop()
        database = cluster.connect().test
        # An empty member copies a snapshot only if the log no longer begins at index 1.
        for _ in range(40):
            database.padding.replace_one({"_id": 0}, {"padding": os.urandom(1 << 20)}, upsert=True)
        database.padding.drop()
        archiver.start()
        archiver.wait_for_present()
        backup_directory = take_backup(cluster)
        archiver.wait_for_present()
        archiver.stop()
        with database.items.watch() as stream:
            token = stream.resume_token
        database.items.insert_many({"_id": key} for key in range(10))

        holder, *rebuilt = cluster.wait_for_members("shard0")
        for member in rebuilt:
            cluster.kill_node(member)
            remove_data_and_marker(cluster, member)
            cluster.start_node(member)
            cluster.wait_for_members("shard0")
        while cluster.wait_for_members("shard0")[0]["name"] == holder["name"]:
            cluster.run("step-down", "shard0")
        assert len(drain_stream(database.items.watch(resume_after=token), 0.5)) == 10

        failures = []
        if not IS_CONTROL:
            cluster.run("stop-node", holder["name"])
        archiver.start()
        try:
            database.items.watch(resume_after=token)
        except PyMongoError as error:
            print("watch:", str(error)[:200])
            if getattr(error, "code", None) == 286:
                failures.append("the stream fails with 286")
        time.sleep(2)
        if not IS_CONTROL:
            cluster.start_node(holder)
        cluster.wait_for_members("shard0")
        print(
            "events after the restart:",
            len(drain_stream(database.items.watch(resume_after=token), 0.5)),
        )
        archiver.wait_for_present()
        if "archive_gap" in archiver.read_log():
            failures.append("the archiver logs archive_gap")
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        if result.returncode != 0 or len(read_backup_documents(output_directory)) != 10:
            failures.append(f"roll-forward fails: {result.stderr.strip()[-250:]}")
        return "; ".join(failures)


run_case(case)
