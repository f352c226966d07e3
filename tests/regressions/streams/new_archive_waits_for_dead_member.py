"""K9, K10, K11: an archiver with a new directory archives nothing of a shard while one follower is
down. When that returns, it starts at the present without archive_gap, so the backup that was taken
meanwhile cannot be rolled forward. --control leaves the follower running.
"""

import os
import time

from archive_support import Archiver, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case


def check_new_archive():
    with Deployment(log_window_bytes="8MiB") as deployment:
        database = deployment.connect().ravelo
        # As on any cluster in use, the logs no longer start at index 1.
        for _index in range(60):
            database.filler.replace_one({"_id": 0}, {"data": os.urandom(1 << 20)}, upsert=True)
        time.sleep(3)
        follower = deployment.wait_for_members("shard0")[2]
        if not IS_CONTROL:
            follower.stop()
        with Archiver(deployment, BASE_PORT + 90) as archiver:
            time.sleep(3)
            backup = take_backup(deployment)
            database.shipments.insert_many([{"_id": index} for index in range(100)])
            time.sleep(4)
            if not IS_CONTROL:
                follower.start()
            archiver.wait_for_present()
            print("log:", archiver.read_log()[-400:])
            print("gap metric:", archiver.read_gauges("waybill_archive_gap_timestamp_seconds"))
            result = roll_forward(
                backup, archiver.archive_directory, os.path.join(deployment.root, "rolled")
            )
            if result.returncode != 0:
                return (
                    f"archive_gap logged: {'archive_gap' in archiver.read_log()}; {result.stderr}"
                )


run_case(check_new_archive)
