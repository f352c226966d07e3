"""An archiver reports a gap in a removed shard whose files the retention rule has deleted.

shard1 trims its log, is removed and keeps running. After a new backup, its files are deleted as
backup.md allows, while the config service's file is still being written. The archiver restarts.

Expected: no `archive_gap`, and the backup rolls forward.
Got: `archive_gap` with the advice to take a new backup, and the metric of `WaybillArchiveGap`.
--control deletes no file.
"""

import glob
import os

from archive_support import (
    Archiver,
    read_backup_documents,
    remove_shard,
    roll_forward,
    take_backup,
)
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, wait_until


def case():
    with (
        Deployment(2, 1, log_window_bytes="16MiB") as deployment,
        Archiver(deployment, BASE_PORT + 90) as archiver,
    ):
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard1")
        archiver.wait_for_present()
        client.app.parcels.insert_one({"_id": 0})
        for _ in range(8):
            for _ in range(8):
                client.app.parcels.replace_one({"_id": 0}, {"padding": os.urandom(1 << 20)})
            archiver.wait_for_present()
        remove_shard(client, "shard1")
        wait_until(lambda: float("inf") in archiver.read_gauges().values(), "shard1's last changes")
        backup = take_backup(deployment)
        archiver.wait_for_present()
        archiver.stop()
        assert "archive_gap" not in archiver.read_log(), archiver.read_log()
        for path in [] if IS_CONTROL else glob.glob(f"{archiver.archive_directory}/shard1-*/*"):
            os.remove(path)
        archiver.start()
        client.app.parcels.insert_one({"_id": 1})
        archiver.wait_for_present()
        output_directory = os.path.join(deployment.root, "rolled")
        result = roll_forward(backup, archiver.archive_directory, output_directory)
        if result.returncode != 0 or len(read_backup_documents(output_directory)) != 2:
            return f"the roll-forward exits with {result.returncode}: {result.stderr}"
        gaps = archiver.read_gauges("waybill_archive_gap_timestamp_seconds")
        if any(gaps.values()) or "archive_gap" in archiver.read_log():
            return f"the archive is complete, but the archiver reports: {archiver.read_log()}"
    return None


run_case(case)
