"""Enumerates single file faults in backup, restore, archive and roll-forward. A command that exits
with 0 must have a complete result.
"""

import os
import shutil
import sys
import time

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, Cluster, run_case, run_waybill
from single_fault import ALL_ACTIONS, SingleFault


def sort_documents(documents):
    return sorted(documents, key=lambda document: document["_id"])


def enumerate_faults(fault, name, directory, run_trial):
    """`run_trial()` returns a description of the outcome, and whether it is a violation."""
    violation_count = trial_count = 0
    for skip_count in (0, 1, 3):
        with open(os.environ["FAULT_SITES_FILE"], "r+b") as sites:
            sites.write(bytes(1 << 20))
        while True:
            outcome, is_violation = run_trial(
                lambda: fault.arm(directory, ALL_ACTIONS, skip_count=skip_count, max_site_count=1)
            )
            if (report := fault.disarm()) is None:
                break
            trial_count += 1
            violation_count += is_violation
            if is_violation or "-v" in sys.argv:
                print(
                    name,
                    "VIOLATION" if is_violation else "",
                    report.partition(" @")[0].replace(directory, ""),
                    "|",
                    outcome,
                    flush=True,
                )
        if name in ("archive", "backup"):
            break
    print(f"{name}: {trial_count} faults, {violation_count} violations", flush=True)
    return violation_count


def case():
    cluster = Cluster(2, 1, log_window_bytes="512KiB", balancer_enabled="false")
    os.environ["FAULT_SITES_FILE"] = os.path.join(cluster.root, "sites")
    with open(os.environ["FAULT_SITES_FILE"], "wb") as sites:
        sites.truncate(1 << 20)
    files = os.path.join(cluster.root, "files")
    with cluster:
        fault = SingleFault(cluster.root)
        client = cluster.connect()
        client.admin.command("shardCollection", "test.parcels", key={"_id": "hashed"})
        parcels = client.test.parcels
        archiver = Archiver(cluster, BASE_PORT + 100, f"{files}/archive")
        with archiver:
            archiver.wait_for_present()
            parcels.insert_many([{"_id": key, "label": os.urandom(2000)} for key in range(1500)])
            backup = take_backup(cluster, "files/backup")
            backup_documents = sort_documents(parcels.find())
            for step in range(4):
                parcels.update_many({"_id": {"$mod": [20, step]}}, {"$inc": {"count": 1}})
                parcels.insert_many([{"_id": 2000 + step * 10 + key} for key in range(10)])
                archiver.wait_for_present()
        expected = sort_documents(parcels.find())
        output = f"{files}/output"

        def check_output(result):
            if result.returncode != 0:
                return (
                    f"exit {result.returncode} {result.stderr[-150:]!r}",
                    result.returncode not in (1, -9),
                )
            fault.control.is_armed = 0
            if (
                run_waybill("restore", "--input", output, "--verify-only", check=False).returncode
                != 0
            ):
                return "exit 0, but the output fails its verification", True
            found = sort_documents(read_backup_documents(output))
            return (
                f"exit 0, {len(found)} of {len(expected)} documents {result.stdout[-300:]!r}",
                found != expected,
            )

        def run_roll_forward(arm):
            shutil.rmtree(output, ignore_errors=True)
            arm()
            return check_output(roll_forward(backup, archiver.archive_directory, output))

        def run_backup(arm):
            client.test.copy.drop()
            shutil.rmtree(output, ignore_errors=True)
            arm()
            return check_output(
                run_waybill(
                    "backup", "--directory", cluster.directory, "--output", output, check=False
                )
            )

        def run_restore(arm):
            client.test.copy.drop()
            arm()
            result = run_waybill(
                "restore",
                "--directory",
                cluster.directory,
                "--input",
                backup,
                "--collection",
                "test.parcels",
                "--as",
                "test.copy",
                check=False,
            )
            found = sort_documents(client.test.copy.find())
            wrong_count = sum(
                document != backup_documents[document["_id"] % 1500] for document in found
            )
            return (
                f"exit {result.returncode}, {len(found)} documents, {wrong_count} wrong",
                wrong_count > 0
                or (result.returncode == 0 and found != backup_documents)
                or result.returncode not in (0, 1, -9),
            )

        def run_archive(arm):
            nonlocal expected, backup
            parcels.update_many({"_id": {"$lt": 10}}, {"$inc": {"count": 1}})
            arm()
            if "--writes" in sys.argv:
                fault.control.operations = b"write,sync"
            with archiver:
                for _ in range(2):
                    deadline = time.monotonic() + 2.6
                    while archiver.process.poll() is None and time.monotonic() < deadline:
                        time.sleep(0.05)
                    fault.control.is_armed = 0
                    if archiver.process.poll() is None:
                        break
                    archiver.start()
            expected = sort_documents(parcels.find())
            shutil.rmtree(output, ignore_errors=True)
            outcome, is_violation = check_output(
                result := roll_forward(backup, archiver.archive_directory, output)
            )
            if is_violation or result.returncode != 0:
                outcome += archiver.read_log()[-600:]
                shutil.rmtree(backup), shutil.rmtree(archiver.archive_directory)
                with archiver:
                    archiver.wait_for_present()
                    backup = take_backup(cluster, "files/backup")
                    archiver.wait_for_present()
            return outcome, is_violation or result.returncode != 0

        trials = {
            "roll-forward": run_roll_forward,
            "restore": run_restore,
            "backup": run_backup,
            "archive": run_archive,
        }
        count = sum(
            enumerate_faults(fault, name, files, trial)
            for name, trial in trials.items()
            if name in sys.argv
        )
        return f"{count} violations" if count else None


run_case(case)
