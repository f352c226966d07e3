"""Model-checked scans over a store with several files in two RocksDB levels, range tombstones and
page cache evictions.

Usage: two_level_load.py SECONDS SEED. Needs about 4 GB of disk.
"""

import glob
import os
import random
import sys
import threading
import time

from harness import Cluster, run_case, run_waybill
from pymongo import ReadPreference

DURATION_S, SEED = int(sys.argv[1]), int(sys.argv[2])
KEY_COUNT, RANGE_SIZE = 330_000, 3000
generator = random.Random(SEED)


def case():
    with Cluster(
        2,
        1,
        cache_bytes="32MiB",
        range_removal_delay_ms=1000,
        log_window_bytes="32MiB",
        balancer_enabled="false",
        migration_bytes_per_second=0,
    ) as cluster:
        client = cluster.connect()
        session = client.start_session(causal_consistency=True)
        collection = client.d.c
        client.admin.command("shardCollection", "d.c", key={"_id": 1})
        client.admin.command("moveChunk", "d.c", find={"_id": 0}, to="shard0")
        client.admin.command(
            "split",
            "d.c",
            middles=[{"_id": key} for key in range(RANGE_SIZE, KEY_COUNT, RANGE_SIZE)],
        )
        model = [None] * KEY_COUNT

        def insert_absent(keys):
            documents = [
                {"_id": key, "v": generator.randrange(1 << 30), "p": os.urandom(2100)}
                for key in keys
                if model[key] is None
            ]
            for first in range(0, len(documents), 1000):
                collection.insert_many(documents[first : first + 1000], session=session)
            for document in documents:
                model[document["_id"]] = document["v"]

        for first in range(0, KEY_COUNT, 5000):
            insert_absent(range(first, first + 5000))
        end_time = time.time() + DURATION_S
        print("loaded", flush=True)

        def evict_pages():
            while time.time() < end_time:
                time.sleep(1.5)
                for path in glob.glob(f"{cluster.directory}/shard*/store/engine*/*.sst"):
                    try:
                        if random.random() < 0.3:
                            with open(path) as file:
                                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    except OSError:
                        pass

        threading.Thread(target=evict_pages, daemon=True).start()
        counts, holes = {}, [0]
        while time.time() < end_time:
            operation = generator.choices(
                ["delete", "refill", "sparse_refill", "set", "scan", "get", "move"],
                [2, 2, 2, 3, 60, 10, 1],
            )[0]
            counts[operation] = counts.get(operation, 0) + 1
            low = (
                generator.randrange(KEY_COUNT)
                if operation == "delete" or generator.random() < 0.3
                else min(
                    KEY_COUNT - 1, max(0, generator.choice(holes) + generator.randrange(-300, 3000))
                )
            )
            high = min(
                KEY_COUNT,
                low + generator.choice([1200, 2500, 6000] + [40000] * (generator.random() < 0.1)),
            )
            view = collection.with_options(
                read_preference=generator.choice([ReadPreference.PRIMARY, ReadPreference.SECONDARY])
            )
            if operation == "delete" and model.count(None) < KEY_COUNT // 6:
                collection.delete_many({"_id": {"$gte": low, "$lt": high}}, session=session)
                model[low:high] = [None] * (high - low)
                holes = holes[-30:] + [low, high]
            elif operation == "refill":
                insert_absent(range(max(0, low - 4000), min(KEY_COUNT, high + 4000)))
            elif operation == "sparse_refill":
                insert_absent(range(low, high, generator.choice([7, 1100])))
            elif operation == "set":
                value, high = generator.randrange(1 << 30), min(high, low + 1500)
                collection.update_many(
                    {"_id": {"$gte": low, "$lt": high}}, {"$set": {"v": value}}, session=session
                )
                for key in range(low, high):
                    if model[key] is not None:
                        model[key] = value
            elif operation == "move":
                for shard in ("shard1", "shard0"):
                    client.admin.command("moveChunk", "d.c", find={"_id": low}, to=shard)
                holes = holes[-30:] + [low - low % RANGE_SIZE]
            elif operation == "get":
                keys = sorted({generator.randrange(low, high) for _ in range(50)})
                got = sorted(
                    (d["_id"], d["v"])
                    for d in view.find({"_id": {"$in": keys}}, {"v": 1}, session=session)
                )
                if got != [(key, model[key]) for key in keys if model[key] is not None]:
                    return f"get {keys}"
            elif operation == "scan":
                direction, limit = generator.choice([1, -1]), generator.choice([1, 50, 120, 1500])
                keys = range(low, KEY_COUNT) if direction == 1 else range(low, -1, -1)
                expected = []
                for key in keys:
                    if model[key] is not None:
                        expected.append((key, model[key]))
                    if len(expected) == limit:
                        break
                got = [
                    (d["_id"], d["v"])
                    for d in view.find(
                        {"_id": {"$gte" if direction == 1 else "$lte": low}},
                        {"v": 1},
                        session=session,
                    )
                    .sort("_id", direction)
                    .limit(limit)
                ]
                if got != expected:
                    return (
                        f"scan low={low} direction={direction} limit={limit} "
                        f"{view.read_preference} differs: {sorted(set(got) ^ set(expected))[:10]}"
                    )
        print(
            counts,
            [
                len(glob.glob(f"{d}/store/engine*/*.sst"))
                for d in glob.glob(f"{cluster.directory}/shard0*")
            ],
            flush=True,
        )
        if [(d["_id"], d["v"]) for d in collection.find({}, {"v": 1}).sort("_id", 1)] != [
            (key, value) for key, value in enumerate(model) if value is not None
        ]:
            return "final scan"
        comparison = run_waybill("compare-members", "--directory", cluster.directory, check=False)
        errors = [
            line[:300]
            for path in glob.glob(f"{cluster.directory}/logs/*")
            for line in open(path)
            if '"error"' in line or not line.startswith("{")
        ]
        if comparison.returncode or errors:
            return comparison.stdout + "".join(errors[:10])


run_case(case)
