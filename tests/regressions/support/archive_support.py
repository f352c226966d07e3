"""Helpers for the scripts that test change streams, `waybill archive` and `waybill
roll-forward`.
"""

import glob
import os
import re
import shutil
import subprocess
import time
import urllib.request

import bson
from harness import WAYBILL, run_waybill, wait_until


class Archiver:
    """Runs `waybill archive` from entry to exit, or until stop()."""

    def __init__(self, cluster, metrics_port, archive_directory=None):
        self.cluster, self.metrics_port = cluster, metrics_port
        self.archive_directory = archive_directory or os.path.join(cluster.root, "archive")
        self.log_path = os.path.join(cluster.root, f"archiver-{metrics_port}.log")
        self.process = None

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.stop()

    def start(self, binary=WAYBILL):
        command = [
            binary,
            "archive",
            *self.cluster.target_arguments,
            "--output",
            self.archive_directory,
        ]
        command += ["--metrics-address", f"127.0.0.1:{self.metrics_port}"]
        with open(self.log_path, "a") as log:
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def stop(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def read_log(self):
        with open(self.log_path) as log:
            return log.read()

    def read_gauges(self, metric_name="waybill_archive_complete_timestamp_seconds"):
        """Returns the values by their label strings."""
        try:
            text = (
                urllib.request.urlopen(f"http://127.0.0.1:{self.metrics_port}/metrics", timeout=5)
                .read()
                .decode()
            )
        except OSError:
            return {}
        return {
            labels: float(value)
            for labels, value in re.findall(rf"^{metric_name}{{(.*)}} (\S+)$", text, re.M)
        }

    def wait_for_present(self, timeout_s=60):
        """Waits until the metric of every replica set is later than the time of the call."""
        required_seconds = int(time.time()) + 1

        def has_reached():
            gauges = self.read_gauges()
            return gauges and min(gauges.values()) >= required_seconds

        wait_until(has_reached, f"the archive to reach {required_seconds}", timeout_s)


def take_backup(cluster, name="backup", binary=None):
    directory = os.path.join(cluster.root, name)
    run_waybill("backup", *cluster.target_arguments, "--output", directory, binary=binary)
    return directory


def roll_forward(backup_directory, archive_directory, output_directory, *arguments):
    return run_waybill(
        "roll-forward",
        "--input",
        backup_directory,
        "--archive",
        archive_directory,
        "--output",
        output_directory,
        *arguments,
        check=False,
    )


def read_backup_documents(directory, pattern="*"):
    """Returns the documents of the files whose names start with the glob `pattern`."""
    paths = sorted(glob.glob(os.path.join(directory, f"{pattern}.bson*")))
    # With --force, zstd copies a file that is not compressed.
    command = ["zstd", "--decompress", "--stdout", "--force", "--quiet", *paths]
    return bson.decode_all(subprocess.check_output(command)) if paths else []


def remove_shard(client, shard_name):
    wait_until(
        lambda: client.admin.command("removeShard", shard_name)["state"] == "completed",
        f"the removal of {shard_name}",
    )


def remove_data_and_marker(cluster, member):
    with open(os.path.join(cluster.directory, "run", f"{member['name']}.toml")) as file:
        settings = dict(re.findall(r"^(\w+) = ['\"](.*)['\"]$", file.read(), re.M))
    marker_directory = settings.get("marker_directory", f"/dev/shm/waybill-{os.geteuid()}")
    os.remove(os.path.join(marker_directory, settings["cluster_id"], member["name"]))
    shutil.rmtree(member["data_directory"])


def drain_stream(stream, idle_s=2.0):
    """Returns the events up to the first `idle_s` seconds without one."""
    events, last_time = [], time.monotonic()
    while stream.alive and time.monotonic() - last_time < idle_s:
        if (event := stream.try_next()) is not None:
            events.append(event)
            last_time = time.monotonic()
    return events
