"""Runs one cluster under load and faults, saves the history and checks it. Exit status: 0 passed, 1
violation, 2 set-up failure.
"""

import argparse
import multiprocessing
import os
import pickle
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback

import check_history
import faults
from clients import (
    DATABASE,
    KEY_COUNT,
    SHARD_KEYS,
    VOLATILE,
    Client,
    get_database,
    get_time,
    make_fingerprint,
)
from topology import Topology, enter_namespaces


def run_clients(path, jobs, addresses, arguments, options, start_time, finished):
    records = []

    def run_job(index, job):
        client = Client(index, arguments.clients, addresses, arguments.seed, options)
        try:
            if job.startswith("stream:"):
                client.run_stream(job[7:], start_time, finished.is_set)
            else:
                getattr(client, job)()
        except Exception:
            client.records.append({"type": "exception", "text": traceback.format_exc()})
        records.extend(client.records)

    threads = [threading.Thread(target=run_job, args=job) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    with open(path, "wb") as output:
        pickle.dump(records, output)


def read_final_state(topology, collections):
    records = []
    for collection in {*collections, "unique"}:
        indexes = []
        if (
            collection not in VOLATILE
            or topology.run_until_ok(
                get_database(collection), {"listCollections": 1, "filter": {"name": collection}}
            )["cursor"]["firstBatch"]
        ):
            indexes = [
                index["name"]
                for index in topology.run_until_ok(
                    get_database(collection), {"listIndexes": collection}
                )["cursor"]["firstBatch"]
            ]
        for router in topology.routers:
            client = Client(0, 1, [router.address], 0, {})
            for preference in ("primary", "secondary"):
                for hint in [None, *indexes]:
                    command = {
                        "find": collection,
                        "$readPreference": {"mode": preference},
                        "batchSize": 10000,
                        **({"hint": hint} if hint else {}),
                    }
                    reply, documents = client.run_command(command), []
                    while reply["ok"]:
                        documents += reply["cursor"].get(
                            "firstBatch", reply["cursor"].get("nextBatch")
                        )
                        if not reply["cursor"]["id"]:
                            break
                        reply = client.run_command(
                            {"getMore": reply["cursor"]["id"], "collection": collection}
                        )
                    is_first = not any(record["collection"] == collection for record in records)
                    records.append(
                        {
                            "type": "final",
                            "collection": collection,
                            "source": (router.name, preference, hint),
                            "error": None if reply["ok"] else reply,
                            "logs": {d["k"]: d["log"] for d in documents}
                            if is_first and collection != "unique"
                            else None,
                            "documents": [
                                (d["_id"], d if collection == "unique" else make_fingerprint(d))
                                for d in documents
                            ],
                        }
                    )
    return records


def run_cluster(arguments, topology):
    records, root = [], arguments.directory
    topology.start()
    start_time = get_time(topology.run_until_ok(DATABASE, {"create": "plain"}))
    for name, key in {**SHARD_KEYS, "unique": {"k": 1}}.items():
        if key:
            topology.run_until_ok("admin", {"shardCollection": f"{DATABASE}.{name}", "key": key})
        indexes = (
            [{"key": {"k": 1, "u": 1}, "name": "ku", "unique": True}]
            if name == "unique"
            else [{"key": {f: 1}, "name": f"{f}_1"} for f in "an"]
        )
        topology.run_until_ok(DATABASE, {"createIndexes": name, "indexes": indexes})
    topology.run_until_ok(
        "admin",
        {
            "split": f"{DATABASE}.ranged",
            "middles": [{"k": key} for key in range(KEY_COUNT // 8, KEY_COUNT, KEY_COUNT // 8)],
        },
    )
    if arguments.extra_ranges:
        for name, field, highest in (("ranged", "k", KEY_COUNT), ("grouped", "g", KEY_COUNT // 4)):
            middles = [
                {field: index * highest / arguments.extra_ranges}
                for index in range(arguments.extra_ranges)
            ]
            topology.run_until_ok("admin", {"split": f"{DATABASE}.{name}", "middles": middles})
    deadline = time.monotonic() + arguments.seconds
    collections = arguments.collections.split(",")
    options = {
        "deadline": deadline,
        "collections": collections,
        "shards": topology.shards,
        "large_bytes": arguments.large_bytes,
        "large_share": arguments.large_share,
        "disconnect_share": arguments.disconnect_share,
        "unique_share": 0.4 if arguments.unique_builds else 0,
        "deletes_all_keys": arguments.delete_all_keys,
        "catalog_pause_s": arguments.catalog_pause_ms / 1000,
        "max_operation_count": 100_000,
        "pause_s": arguments.pause_ms / 1000,
        "limit": {"maxTimeMS": arguments.max_time_ms} if arguments.max_time_ms else {},
    }
    addresses, finished = [router.address for router in topology.routers], multiprocessing.Event()
    groups = [
        [(index, "run_load") for index in range(first, arguments.clients, 3)] for first in range(3)
    ]
    groups.append(
        [(100 + index, "run_range_changes") for index in range(arguments.movers)]
        + [
            (110 + index, "run_collection_changes")
            for index in range(1 if "left" in collections else 0)
        ]
    )
    if arguments.unique_builds:
        groups[-1].append((115, "run_unique_builds"))
    stream_groups = [[(120, "stream:cluster")], [(121, "stream:database"), (122, "stream:left")]]
    processes = [
        multiprocessing.Process(
            target=run_clients,
            args=(
                f"{root}/part{index}.pickle",
                jobs,
                addresses,
                arguments,
                options,
                start_time,
                finished,
            ),
            daemon=True,
        )
        for index, jobs in enumerate(groups + stream_groups)
    ]
    for process in processes:
        process.start()

    def record_fault(kind, names):
        records.append({"type": "fault", "kind": kind, "names": names, "time": time.monotonic()})

    def run_faults(function, kinds, seed):
        try:
            function(
                topology,
                random.Random(seed),
                kinds,
                deadline,
                record_fault,
                arguments.fault_interval,
                arguments.fault_scale,
            )
        except Exception:
            records.append({"type": "exception", "text": traceback.format_exc()})

    groups_by_name = {
        "process": faults.PROCESS_FAULTS,
        "power": faults.POWER_FAULTS,
        "disk": faults.DISK_FAULTS,
        "io": faults.IO_FAULTS,
        "network": faults.NETWORK_FAULTS,
        "none": [],
    }
    kinds = [
        kind for name in arguments.faults.split(",") for kind in groups_by_name.get(name, [name])
    ]
    plans = [
        (
            faults.run_network_faults,
            [kind for kind in kinds if kind in faults.NETWORK_FAULTS],
            arguments.seed,
        ),
        (
            faults.run_process_faults,
            [kind for kind in kinds if kind not in faults.NETWORK_FAULTS],
            arguments.seed + 1_000_000,
        ),
    ]
    threads = [threading.Thread(target=run_faults, args=plan) for plan in plans if plan[1]]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    time.sleep(max(0, deadline - time.monotonic()))
    topology.set_links([])
    for node in topology.nodes:
        topology.check_exit(node)
        topology.start_node(node)
    problems, recovery_deadline = [], time.monotonic() + 45
    for set_name in ["config", *topology.shards]:
        if not (
            topology.is_healthy(set_name)
            or faults.wait_for_set(topology, set_name, recovery_deadline)
        ):
            problems.append(
                f"T3: {set_name} has not recovered after 45 s:\n"
                + topology.run_waybill("cluster", "status").stdout
            )
    for process in processes[: len(groups)]:
        process.join(90)
    time.sleep(2)
    finished.set()
    if not problems:
        records += read_final_state(topology, collections)
        comparison = topology.run_waybill("compare-members")
        if comparison.returncode:
            problems.append(
                f"R1: compare-members: {comparison.stdout[-1500:]} {comparison.stderr[-1500:]}"
            )
    for process in processes:
        process.join(5 if problems else 90)
        process.kill()
    for node in topology.nodes:
        topology.check_exit(node)
    problems += [f"R13: unexpected exit {entry}" for entry in topology.unexpected_exits]
    records.append(
        {
            "type": "run",
            "problems": problems,
            "wall_offset": time.time() - time.monotonic(),
            "arguments": vars(arguments),
        }
    )
    with open(f"{root}/main.pickle", "wb") as output:
        pickle.dump(records, output)
    return problems


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory",
        nargs="?",
        help="a new directory for disks, logs and the history; by default a temporary one, which "
        "only a failed run keeps",
    )
    for name, default in {
        "seed": 1,
        "seconds": 60,
        "clients": 24,
        "movers": 2,
        "shards": 3,
        "large-bytes": 0,
        "pause-ms": 5,
        "max-time-ms": 0,
        "catalog-pause-ms": 800,
        "extra-ranges": 0,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--fault-interval", type=float, default=1.5)
    parser.add_argument(
        "--fault-scale",
        type=float,
        default=1,
        help="multiplies the faults' durations, which are up to 3.5 s",
    )
    parser.add_argument(
        "--disconnect-share",
        type=float,
        default=0.01,
        help="of requests whose client disconnects before the reply",
    )
    parser.add_argument(
        "--large-share",
        type=float,
        default=0.15,
        help="of the updates of every 15th key that replace its padding",
    )
    parser.add_argument(
        "--faults",
        default="process,network,power,disk",
        help="groups or single kinds from faults.py, or none",
    )
    parser.add_argument("--control", dest="faults", action="store_const", const="none")
    parser.add_argument("--collections", default="ranged,grouped,hashed,plain,left,right")
    parser.add_argument(
        "--delete-all-keys",
        action="store_true",
        help="more deletes, of every key; the check then needs the whole change stream",
    )
    parser.add_argument(
        "--unique-builds",
        action="store_true",
        help="drop and build the unique index beside its writers",
    )
    parser.add_argument("--no-loop-disks", action="store_true")
    parser.add_argument(
        "--memory-disks",
        action="store_true",
        help="keep the disk images on tmpfs, which makes syncs fast",
    )
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    arguments = parser.parse_args()
    enter_namespaces()
    is_temporary = arguments.directory is None
    arguments.directory = os.path.abspath(
        arguments.directory or tempfile.mkdtemp(prefix="waybill-load-")
    )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    topology = Topology(
        arguments.directory,
        arguments.shards,
        has_loop_disks=not arguments.no_loop_disks,
        has_memory_disks=arguments.memory_disks,
        **dict(s.split("=") for s in arguments.set),
    )
    problems = []
    try:
        problems = run_cluster(arguments, topology)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        topology.destroy(keeps_data=bool(problems) and os.environ.get("KEEP") == "1")
    exit_status = check_history.check_directory(arguments.directory)
    if exit_status:
        print(f"the logs and the history are in {arguments.directory}")
    elif is_temporary:
        shutil.rmtree(arguments.directory)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
