"""Takes backups and an archive during the faults, and restores the PyMongo workloads' data."""

import subprocess
import time

import index_workload
import transaction_workload
from recording import DATABASE, get_time_us, retry_operation, select_records
from topology import WAYBILL

# A backup whose cut was lost in a restart waits a minute before it fails.
BACKUP_TIMEOUT_S = 15


class Backups:
    def __init__(self, topology):
        self.topology, self.backups = topology, []
        self.archive_directory = f"{topology.root}/archive"
        command = [WAYBILL, "archive", "--settings", topology.settings_file]
        with open(f"{topology.root}/logs/archiver.log", "w") as log:
            self.archiver = subprocess.Popen(
                [*command, "--output", self.archive_directory], stdout=log, stderr=log
            )

    def stop_archiver(self):
        self.archiver.kill()
        self.archiver.wait()

    def take_backups(self, stop_event, interval_s):
        while not stop_event.wait(interval_s):
            start_us = get_time_us()
            directory = f"{self.topology.root}/backup-{start_us}"
            try:
                result = self.topology.run_waybill(
                    "backup", "--output", directory, timeout=BACKUP_TIMEOUT_S
                )
            except subprocess.TimeoutExpired:
                continue
            if result.returncode == 0:
                self.backups.append(
                    {"name": directory, "start_us": start_us, "end_us": get_time_us()}
                )

    def restore_collection(self, database, directory, namespace):
        """Returns the restored collection, which replaces the previous one."""
        restored = database.restored
        retry_operation(restored.drop)
        result = self.topology.run_waybill(
            "restore", "--input", directory, "--collection", namespace, "--as", restored.full_name
        )
        if result.returncode != 0:
            raise RuntimeError(f"the restore of {directory} failed: {result.stderr}")
        return restored

    def read_lists(self, database, directory):
        restored = self.restore_collection(database, directory, transaction_workload.NAMESPACE)
        return {str(document["_id"]): document["events"] for document in restored.find()}

    def roll_forward(self, database, backup, before):
        output_directory = f"{backup['name']}-{before[0]}-{before[1]}"
        command = [WAYBILL, "roll-forward", "--input", backup["name"]]
        command += ["--archive", self.archive_directory, "--output", output_directory]
        command += ["--collection", transaction_workload.NAMESPACE]
        command += ["--before", f"{before[0]}:{before[1]}"]
        # The archiver is about a second behind.
        deadline = time.monotonic() + 15
        while (result := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
            if time.monotonic() > deadline:
                return {"type": "failed_roll_forward", "message": result.stderr}
            time.sleep(1)
        lists = self.read_lists(database, output_directory)
        return {"type": "roll_forward", "before": list(before), "lists": lists}

    def record_restores(self, client, random, transaction_records, index_records):
        """Restores each backup, and rolls it forward to the time of a later transaction."""
        database = client[DATABASE]
        times = {one["event"]: one["time"] for one in select_records(transaction_records, "change")}
        operations = select_records(transaction_records, "operation")
        for backup in self.backups:
            lists = self.read_lists(database, backup["name"])
            transaction_records.append({"type": "backup", **backup, "lists": lists})
            later_times = [
                times[step["append"]]
                for operation in operations
                if operation["kind"] == "transaction" and operation["start_us"] > backup["end_us"]
                for step in operation["steps"]
                if step.get("append") in times
            ]
            if later_times:
                cut = self.roll_forward(database, backup, random.choice(later_times))
                transaction_records.append(cut)
            restored = self.restore_collection(database, backup["name"], index_workload.NAMESPACE)
            index_records += index_workload.verify_indexes(database, restored.name)
