"""Checks index builds, re-keying, moves and backups of a large collection beside writes, while
table file reads fail at random.

Usage: failing_reads_builds.py SECONDS SEED [ERRNO]
"""

import ctypes
import mmap
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter

import bson
from harness import Cluster, is_running, run_case, run_waybill
from pymongo import ReadPreference
from pymongo.errors import PyMongoError

COUNT = 150_000


def case():
    random.seed(int(sys.argv[2]))
    cluster = Cluster(
        2,
        1,
        cache_bytes="16MiB",
        log_window_bytes="32MiB",
        balancer_enabled="false",
        range_removal_delay_ms=100,
        read_thread_count=2,
        maintenance_bytes_per_second=0,
        election_timeout_ms=600,
        migration_bytes_per_second=0,
    )
    library = os.path.join(cluster.root, "failing_reads.so")
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "failing_reads.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    with open(os.path.join(cluster.root, "rates"), "w+b") as file:
        file.truncate(4096)
        shared = (ctypes.c_int * 7).from_buffer(mmap.mmap(file.fileno(), 4096))
    shared[6] = int(sys.argv[3]) if len(sys.argv) > 3 else 0
    os.environ.update(LD_PRELOAD=library, READ_FAULT_FILE=os.path.join(cluster.root, "rates"))
    with cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        parcels, counts = client.test.parcels, Counter()
        deadline = time.monotonic() + int(sys.argv[1])

        def retry(action):
            for _ in range(300):
                try:
                    return action()
                except PyMongoError as error:
                    counts[f"error {getattr(error, 'code', None)}"] += 1
                    for node in cluster.list_nodes():
                        if not (node.get("pid") and is_running(node["pid"])):
                            print(open(node["log_file"], errors="replace").read()[-300:])
                            cluster.run("start-node", node["name"], check=False)
                    time.sleep(0.1)
            raise TimeoutError("300 attempts failed")

        def run_with_faults(name, action):
            """Fails up to three blocking reads at random times."""
            is_done = threading.Event()

            def inject_faults():
                for _ in range(random.randint(1, 3)):
                    if is_done.wait(random.random() * (0.15 if name == "build" else 0.5)):
                        return
                    failure_count = shared[4]
                    shared[1] = 5000
                    while shared[4] == failure_count and not is_done.is_set():
                        time.sleep(0.0003)
                    shared[1] = 0
                    counts[f"{name} faults"] += shared[4] - failure_count

            def update_documents():
                while not is_done.wait(0.003):
                    key = random.randrange(COUNT)
                    model[key] = rank = random.randrange(10**12)
                    retry(
                        lambda: parcels.update_one(
                            {"_id": key, "shipment": key * 7 % COUNT}, {"$set": {"rank": rank}}
                        )
                    )

            threads = [
                threading.Thread(target=target)
                for target in (
                    [inject_faults] if name == "backup" else [inject_faults, update_documents]
                )
            ]
            for thread in threads:
                thread.start()
            try:
                result = retry(action)
            finally:
                is_done.set()
                for thread in threads:
                    thread.join()
            counts[name] += 1
            return result

        def find_difference(name, hint):
            with client.start_session(causal_consistency=True) as session:
                for preference in (ReadPreference.PRIMARY, ReadPreference.SECONDARY):
                    collection = parcels.with_options(read_preference=preference)
                    pipeline = [
                        {"$match": {"rank": {"$gte": 0}}},
                        {"$group": {"_id": 0, "count": {"$sum": 1}, "sum": {"$sum": "$rank"}}},
                    ]
                    found = retry(
                        lambda: list(collection.aggregate(pipeline, hint=hint, session=session))
                    )
                    if found != [{"_id": 0, "count": COUNT, "sum": sum(model.values())}]:
                        return (
                            f"after {name}, by {hint} on {preference.name}: {found}, expected sum "
                            f"{sum(model.values())}"
                        )

        while time.monotonic() < deadline:
            retry(parcels.drop)
            model = {key: 10**12 + key for key in range(COUNT)}
            for first in range(0, COUNT, 10000):
                parcels.insert_many(
                    [
                        {
                            "_id": key,
                            "shipment": key * 7 % COUNT,
                            "rank": model[key],
                            "label": random.randbytes(150),
                        }
                        for key in range(first, first + 10000)
                    ]
                )
            shared[0] = 5000
            steps = {
                "build": lambda: parcels.create_index("rank"),
                "rekey": lambda: client.admin.command(
                    "shardCollection", "test.parcels", key={"shipment": 1}
                ),
                "move": lambda: client.admin.command(
                    "moveRange",
                    "test.parcels",
                    min={"shipment": COUNT // 3},
                    max={"shipment": bson.MaxKey()},
                    toShard="shard1",
                ),
                "return": lambda: client.admin.command(
                    "moveRange",
                    "test.parcels",
                    min={"shipment": COUNT // 3},
                    max={"shipment": bson.MaxKey()},
                    toShard="shard0",
                ),
            }
            for name, action in steps.items():
                run_with_faults(name, action)
                if difference := find_difference(name, "rank_1") or find_difference(
                    name, {"$natural": 1}
                ):
                    return difference
            print(dict(counts), flush=True)
        result = run_waybill("compare-members", "--directory", cluster.directory, check=False)
        if result.returncode != 0:
            return result.stdout + result.stderr


run_case(case)
