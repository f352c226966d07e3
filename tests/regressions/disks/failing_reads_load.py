"""Checks scans, look-ups, moves, index builds and backups against a model while table file reads
fail at random.

Usage: failing_reads_load.py SECONDS SEED DOCUMENT_COUNT. Above 70,000 documents a level has several
files.
"""

import ctypes
import glob
import mmap
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter

from harness import Cluster, is_running, run_case, run_waybill
from pymongo import ReadPreference, ReplaceOne
from pymongo.errors import PyMongoError

COUNT = int(sys.argv[3])
RANGE_COUNT = 40


def case():
    random.seed(int(sys.argv[2]))
    cluster = Cluster(
        2,
        1,
        cache_bytes="4MiB",
        log_window_bytes="16MiB",
        balancer_enabled="false",
        range_removal_delay_ms=100,
        read_thread_count=2,
        maintenance_bytes_per_second=0,
        election_timeout_ms=1000,
        migration_bytes_per_second=0,
    )
    library = os.path.join(cluster.root, "failing_reads.so")
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "failing_reads.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    with open(os.path.join(cluster.root, "rates"), "w+b") as file:
        file.truncate(4096)
        shared = (ctypes.c_int * 6).from_buffer(mmap.mmap(file.fileno(), 4096))
    os.environ.update(LD_PRELOAD=library, READ_FAULT_FILE=os.path.join(cluster.root, "rates"))
    with cluster:
        client = cluster.connect()
        parcels = client.test.parcels
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.admin.command("shardCollection", "test.parcels", key={"_id": 1})
        step = COUNT // RANGE_COUNT
        for index in range(1, RANGE_COUNT + 1):
            client.admin.command("split", "test.parcels", middle={"_id": index * step})
        parcels.create_index("rank")
        owners, model, counts = {}, {}, Counter()
        nodes = cluster.list_nodes()

        def retry(action):
            for _ in range(200):
                try:
                    return action()
                except PyMongoError as error:
                    counts[f"error {getattr(error, 'code', None)}"] += 1
                    time.sleep(0.02)
            raise TimeoutError("200 attempts failed")

        def write_documents(keys):
            version = counts["write"] = counts["write"] + 1
            model.update((key, version) for key in keys)
            documents = [
                {
                    "_id": key,
                    "rank": COUNT - key,
                    "version": version,
                    "label": random.randbytes(1000),
                }
                for key in keys
            ]
            retry(
                lambda: parcels.bulk_write(
                    [
                        ReplaceOne({"_id": document["_id"]}, document, upsert=True)
                        for document in documents
                    ]
                )
            )

        for first in range(0, COUNT, 2000):
            write_documents(range(first, min(COUNT, first + 2000)))
        is_stopped = threading.Event()

        def hold_snapshots():
            while not is_stopped.wait(1):
                result = run_waybill(
                    "compare-members", "--directory", cluster.directory, check=False
                )
                counts[f"compare {result.returncode}"] += 1
                if "differ" in result.stdout + result.stderr:
                    print(result.stdout, result.stderr)
                    counts["DIFFER"] += 1

        thread = threading.Thread(target=hold_snapshots, daemon=True)
        thread.start()
        session = client.start_session(causal_consistency=True)
        deadline = time.monotonic() + int(sys.argv[1])
        recent = [0]
        while time.monotonic() < deadline:
            shared[:3] = [
                random.choice([500, 3000, 9000]),
                random.choice([0, 30, 200]),
                random.choice([0, 10]),
            ]
            first = random.randrange(COUNT)
            choice = random.random()
            if choice < 0.3:
                write_documents(range(first, min(COUNT, first + random.choice([5, 300, 1500]))))
            elif choice < 0.45:
                write_documents(
                    random.sample(range(COUNT), 300) + [key for key in recent if key < COUNT][:0]
                )
            elif choice < 0.65:
                last = first + random.choice([20, 1200, 2500])
                retry(lambda: parcels.delete_many({"_id": {"$gte": first, "$lt": last}}))
                for key in range(first, last):
                    model.pop(key, None)
            elif choice < 0.9:
                index = random.randrange(1, RANGE_COUNT)
                first = index * step
                owners[index] = "shard0" if owners.get(index) == "shard1" else "shard1"
                shared[1] = min(shared[1], 30)
                retry(
                    lambda: client.admin.command(
                        "moveRange",
                        "test.parcels",
                        min={"_id": first},
                        max={"_id": first + step},
                        toShard=owners[index],
                    )
                )
                counts["move"] += 1
            elif choice < 0.93:
                open(
                    random.choice([node for node in nodes if node["name"].startswith("shard")])[
                        "data_directory"
                    ]
                    + "/store/compact",
                    "w",
                ).close()
            recent = recent[-20:] + [first]
            retry(
                lambda: list(
                    parcels.find(
                        {"_id": {"$in": [index * step for index in range(RANGE_COUNT)]}},
                        {"_id": 1},
                        session=session,
                    )
                )
            )
            for _ in range(60):
                low = max(
                    0,
                    random.choice([random.choice(recent), random.randrange(COUNT)])
                    + random.randint(-150, 100),
                )
                high = low + random.choice([3, 60, 300, 3000])
                limit, direction = random.choice([1, 10, 80, 400]), random.choice([1, -1])
                collection = parcels.with_options(
                    read_preference=random.choice(
                        [ReadPreference.PRIMARY, ReadPreference.SECONDARY]
                    )
                )
                kind = random.choice(["scan", "scan", "index", "key"])
                keys = range(low, high)
                if kind == "scan":
                    query = ({"_id": {"$gte": low, "$lt": high}}, "_id", direction)
                elif kind == "index":
                    query = (
                        {"rank": {"$lte": COUNT - low, "$gt": COUNT - high}},
                        "rank",
                        -direction,
                    )
                else:
                    keys = sorted(random.sample(keys, 3))
                    query = ({"_id": {"$in": keys}}, "_id", direction)
                found = retry(
                    lambda: [
                        (document["_id"], document["version"])
                        for document in collection.find(query[0], {"version": 1}, session=session)
                        .sort(*query[1:])
                        .limit(limit)
                    ]
                )
                expected = [(key, model[key]) for key in keys if key in model][::direction][:limit]
                counts[kind] += 1
                if found != expected:
                    return (
                        f"{query} {collection.read_preference}: {len(found)} of {len(expected)}; "
                        f"{sorted(set(found) ^ set(expected))[:10]}"
                    )
            for node in nodes:
                if not is_running(node["pid"]):
                    return (
                        f"{node['name']} exited: "
                        + open(node["log_file"], errors="replace").read()[-3000:]
                    )
        is_stopped.set()
        thread.join()
        shared[:3] = [0, 0, 0]
        found = {
            document["_id"]: document["version"] for document in parcels.find({}, {"version": 1})
        }
        print(
            dict(counts),
            "failed reads:",
            shared[3:],
            "files:",
            [
                len(glob.glob(f"{node['data_directory']}/store/*/*.sst"))
                for node in nodes
                if node["name"].startswith("shard")
            ],
        )
        if found != model or counts["DIFFER"]:
            return f"{len(found)} of {len(model)} documents"
        run_waybill("compare-members", "--directory", cluster.directory)


run_case(case)
