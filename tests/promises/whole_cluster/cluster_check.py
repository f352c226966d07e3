"""The program behind run.py."""

import argparse
import collections
import contextlib
import copy
import multiprocessing
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import edit_workload
import faults
import index_checker
import transaction_checker
from backups import Backups
from fault_schedule import SpareTopology, run_fault_schedule
from index_workload import IndexWorkload, create_parcels
from recording import connect_routers, get_time_us, read_history, select_records, write_history
from topology import enter_namespaces
from transaction_workload import TransactionWorkload, create_lists

PROMISES_DIRECTORY = Path(__file__).resolve().parents[1]
CHECKERS = {"transactions": transaction_checker, "indexes": index_checker, "edits": edit_workload}


def run_workload(workload_class, workload_arguments, stop_event, history_path):
    # PyMongo's background thread prints a trace whenever it cannot close a killed router's cursor.
    with open(f"{history_path}.log", "w") as log, contextlib.redirect_stderr(log):
        workload_class(*workload_arguments).run_workload(stop_event, history_path)


def start_node_recorder(topology):
    """Returns the process once it records. It ends the workload when its input is closed."""
    uri = "mongodb://" + ",".join(f"{node.host}:{node.port}" for node in topology.routers) + "/"
    command = ["node", PROMISES_DIRECTORY / "record.js", "--uri", uri, "--until-input-ends"]
    command += ["--settings", topology.settings_file, "--output", f"{topology.root}/node.jsonl"]
    command += ["--sessions", "8", "--skip-index-builds"]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    if not process.stdout.readline().startswith("recording"):
        raise RuntimeError(f"record.js exited with {process.wait()}")
    return process


def check_recovery(topology):
    topology.set_links([])
    for node in topology.nodes:
        topology.check_exit(node)
        topology.start_node(node)
    deadline = time.monotonic() + 45
    return [
        f"{name} has not recovered in 45 s:\n{topology.run_waybill('cluster', 'status').stdout}"
        for name in ["config", *topology.shards]
        if not faults.wait_for_set(topology, name, deadline)
    ]


def record_histories(topology, arguments, cleanups):
    """Writes the histories to topology.root. Returns the violations that need no history."""
    root, addresses = topology.root, [router.address for router in topology.routers]
    topology.start()
    client = connect_routers(addresses, socketTimeoutMS=60_000, serverSelectionTimeoutMS=30_000)
    start_time = create_lists(client)
    create_parcels(client)
    edit_workload.create_manifests(client)
    backups = Backups(topology)
    cleanups.append(backups.stop_archiver)
    node_recorder = start_node_recorder(topology)
    cleanups.append(node_recorder.kill)
    context = multiprocessing.get_context("spawn")
    stop_event = context.Event()
    cleanups.append(stop_event.set)
    workloads = {
        "transactions": (TransactionWorkload, (addresses, arguments.seed, start_time)),
        "indexes": (IndexWorkload, (addresses, arguments.seed)),
        "edits": (edit_workload.EditWorkload, (addresses, arguments.seed)),
    }
    workers = [
        context.Process(
            target=run_workload, args=(*workload, stop_event, f"{root}/{name}.jsonl"), daemon=True
        )
        for name, workload in workloads.items()
    ]
    workers.append(threading.Thread(target=backups.take_backups, args=(stop_event, 15)))
    for worker in workers:
        worker.start()

    fault_records = []

    def record_fault(kind, names):
        fault_records.append(
            {"kind": kind, "names": names, "time_us": get_time_us(), "unix_time": time.time()}
        )

    violations = {
        "spares": run_fault_schedule(topology, arguments.seed, arguments.seconds, record_fault),
        "recovery": check_recovery(topology),
    }
    write_history(f"{root}/faults.jsonl", fault_records)
    print("faults:", dict(collections.Counter(record["kind"] for record in fault_records)))
    if violations["recovery"]:
        return violations
    stop_event.set()
    node_recorder.stdin.close()
    for worker in workers:
        worker.join()
    histories = {name: read_history(f"{root}/{name}.jsonl") for name in workloads}
    backups.record_restores(
        client, random.Random(arguments.seed), histories["transactions"], histories["indexes"]
    )
    for name, records in histories.items():
        write_history(f"{root}/{name}.jsonl", records)
    if node_recorder.wait() != 0:
        violations["recovery"].append("record.js could not record the final state")
    for node in topology.nodes:
        topology.check_exit(node)
    return {**violations, "no_unexpected_exit": list(map(str, topology.unexpected_exits))}


def report_violations(name, violations):
    print(f"{name}: {len(violations)} violations", *violations[:3], sep="\n  ", flush=True)
    return bool(violations)


def check_histories(root):
    """Returns the exit status."""
    node_command = ["node", PROMISES_DIRECTORY / "check.js", f"{root}/node.jsonl"]
    node_check = subprocess.Popen(node_command, stdout=subprocess.PIPE, text=True)
    has_violation, setup_failures = False, []
    for history_name, module in CHECKERS.items():
        records = read_history(f"{root}/{history_name}.jsonl")
        setup_failures += [record["text"] for record in select_records(records, "exception")]
        coverage = module.count_coverage(records)
        print(f"{history_name}: {coverage}")
        setup_failures += [f"no {name}" for name, count in coverage.items() if count == 0]
        for name, (check_history, mutations) in module.CHECKERS.items():
            has_violation |= report_violations(name, list(check_history(records)))
            for mutate_history in [] if has_violation or setup_failures else mutations:
                mutated_records = copy.deepcopy(records)
                mutate_history(mutated_records)
                if not any(check_history(mutated_records)):
                    setup_failures.append(f"{name} accepts {mutate_history.__name__}")
    print(node_check.communicate()[0], end="")
    checker_tests = ["node", "--test", PROMISES_DIRECTORY / "checkers.test.js"]
    if subprocess.run(checker_tests, capture_output=True).returncode != 0:
        setup_failures.append("checkers.test.js fails")
    for failure in setup_failures:
        print(f"SET-UP FAILED: {failure}")
    return 1 if has_violation or node_check.returncode != 0 else 2 if setup_failures else 0


def run_check(root, arguments):
    settings = dict(setting.split("=") for setting in arguments.set)
    topology = SpareTopology(root, has_memory_disks=True, disk_bytes=4 << 30, **settings)
    cleanups = []
    try:
        violations = record_histories(topology, arguments, cleanups)
    finally:
        for run_cleanup in cleanups:
            run_cleanup()
        topology.destroy()
    has_violation = any([report_violations(*item) for item in violations.items()])
    return 1 if violations["recovery"] else check_histories(root) or int(has_violation)


def main():
    parser = argparse.ArgumentParser(prog="run.py")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=150, help="of overlapping faults")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--check", metavar="DIRECTORY", help="only check a kept run again")
    arguments = parser.parse_args()
    if arguments.check:
        return check_histories(arguments.check)
    enter_namespaces()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    root = tempfile.mkdtemp(prefix="waybill-promises-")
    try:
        exit_status = run_check(root, arguments)
    except Exception:
        traceback.print_exc()
        exit_status = 2
    if exit_status == 0:
        shutil.rmtree(root)
    print("PASSED" if exit_status == 0 else f"FAILED; the logs and the histories are in {root}")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
