"""K9, K10: the archive's disk is full for two hours, during which the archiver is restarted and a
backup is taken.

Space is then freed, and the archiver catches up without a gap. The two hours are a step of all wall
clocks.
Expected: roll-forward of that backup holds all 20 documents.
Got: it fails with "has a gap". Each failed append left an empty file with the same time prefix as
the file that the archiver finally wrote, and a random suffix. The reader keeps only the last name
that is over an hour older than the backup.
--control stops the archiver for the two hours instead, so that no empty file exists. Needs root,
unshare and gcc.
"""

import glob
import os
import subprocess
import sys
import tempfile
import time
import types

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, wait_until
from shifted_clocks import ShiftedClocks

OUTAGE_S = 7200


def fill_disk(path):
    with open(path, "wb", buffering=0) as file:
        try:
            for _ in range(2048):
                file.write(bytes(4096))
        except OSError:
            return
    raise RuntimeError(f"{path} did not fill its disk")


def case():
    with tempfile.TemporaryDirectory() as root:
        host = types.SimpleNamespace(data_directory=os.path.join(root, "host"))
        clocks = ShiftedClocks(host)
        os.environ.update(host.environment)
        disk = os.path.join(root, "disk")
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", disk], check=True)
        try:
            return run_outage(clocks, disk)
        finally:
            subprocess.run(["umount", disk])


def run_outage(clocks, disk):
    with (
        Cluster(1, 1, log_retention_ms=2 * OUTAGE_S * 1000) as cluster,
        Archiver(cluster, BASE_PORT + 190, os.path.join(disk, "archive")) as archiver,
    ):
        client = cluster.connect()
        client.test.items.insert_many({"_id": key} for key in range(10))
        archiver.wait_for_present()
        archiver.stop()
        fill_disk(os.path.join(disk, "filler"))
        clocks.set_shifts(wall_clock_s=OUTAGE_S)
        # Each start draws a suffix. With one failed start, the bug shows for half of the replica
        # sets.
        for _ in range(0 if IS_CONTROL else 6):
            failure_count = archiver.read_log().count("archive_delayed")
            archiver.start()
            wait_until(
                lambda: archiver.read_log().count("archive_delayed") >= failure_count + 2,
                "appends to fail",
            )
            archiver.stop()
        wait_until(
            lambda: (
                client.test.command("insert", "ticks", documents=[{}])["operationTime"].time
                > time.time() + OUTAGE_S - 60
            ),
            "the step to take effect",
        )
        client.test.ticks.drop()
        backup_directory = take_backup(cluster)
        client.test.items.insert_many({"_id": key} for key in range(10, 20))

        os.remove(os.path.join(disk, "filler"))
        archiver.start()
        required_seconds = time.time() + OUTAGE_S + 2
        wait_until(
            lambda: min(archiver.read_gauges().values(), default=0) >= required_seconds,
            "the archiver to catch up",
        )
        archiver.stop()
        assert "archive_gap" not in archiver.read_log()
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        if result.returncode == 0 and len(read_backup_documents(output_directory)) == 20:
            return None
        empty_paths = [
            path
            for path in glob.glob(f"{archiver.archive_directory}/*/*.changes")
            if os.path.getsize(path) == 0
        ]
        for path in empty_paths:
            os.remove(path)
        repetition = roll_forward(
            backup_directory, archiver.archive_directory, output_directory + "2"
        )
        print(
            (
                f"without the {len(empty_paths)} empty files, roll-forward exits with "
                f"{repetition.returncode} and holds"
            ),
            len(read_backup_documents(output_directory + "2")),
            "documents",
        )
        return f"roll-forward exits with {result.returncode}: {result.stderr.strip()[-250:]}"


if os.environ.get("IS_IN_NAMESPACE") != "1":
    os.environ["IS_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv])
run_case(case)
