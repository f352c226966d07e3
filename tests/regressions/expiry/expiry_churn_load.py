"""Expires long runs of documents, which the store collapses into range removals, while others are
inserted among them.

Usage: expiry_churn_load.py SECONDS SEED. Scans in both directions and by index must show exactly
the unexpired documents.
"""

import collections
import datetime
import random
import sys
import threading
import time

from harness import Cluster, run_case, run_waybill
from pymongo import ReadPreference

DURATION_S, SEED = float(sys.argv[1]), int(sys.argv[2])
PAST, FUTURE, KEY_COUNT = datetime.datetime(2001, 1, 1), datetime.datetime(2100, 1, 1), 8000


def case():
    violations, counts, rng = [], collections.Counter(), random.Random(SEED)
    with Cluster(
        2,
        1,
        ttl_interval_ms=100,
        range_removal_delay_ms=300,
        cache_bytes="8MiB",
        balancer_enabled="false",
        migration_bytes_per_second=0,
    ) as cluster:
        client = cluster.connect()
        collection = client.t.c
        client.admin.command("shardCollection", "t.c", key={"_id": 1})
        collection.create_index("exp", expireAfterSeconds=0)
        collection.create_index("k", unique=False)
        collection.create_index("tags")
        end_time, live, lock = time.time() + DURATION_S, set(), threading.Lock()

        def run_inserts():
            while time.time() < end_time and not violations:
                key = random.random() * KEY_COUNT
                collection.insert_one(
                    {
                        "_id": key,
                        "k": -key,
                        "exp": FUTURE,
                        "tags": [key] + (list(range(600)) if random.random() < 0.02 else []),
                        "pad": b"x" * random.choice([0] * 30 + [300000]),
                    }
                )
                with lock:
                    live.add(key)
                if len(live) > 12:
                    with lock:
                        live.remove(removed := random.choice(list(live)))
                    if (
                        collection.update_one(
                            {"_id": removed}, {"$set": {"exp": PAST}}
                        ).matched_count
                        != 1
                    ):
                        violations.append(f"{removed} is absent")
                counts["insert"] += 1
                time.sleep(0.01)

        def run_scans():
            while time.time() < end_time and not violations:
                field, direction = (
                    random.choice(["_id", "k", "exp", "tags"]),
                    random.choice([1, -1]),
                )
                with client.start_session(causal_consistency=True) as session:
                    with lock:
                        before = set(live)
                    collection.find_one({"_id": 1}, session=session)
                    collection.find_one({"_id": KEY_COUNT - 1}, session=session)
                    reader = collection.with_options(
                        read_preference=random.choice(
                            [ReadPreference.PRIMARY, ReadPreference.SECONDARY]
                        )
                    )
                    cursor = reader.find({}, {"_id": 1}, session=session).hint([(field, 1)])
                    found = {
                        document["_id"]
                        for document in (
                            cursor if field == "tags" else cursor.sort(field, direction)
                        )
                    }
                with lock:
                    missing = (before & live) - found
                if missing and reader.read_preference == ReadPreference.PRIMARY:
                    violations.append(f"scan by {field} {direction} misses {missing}")
                counts["scan"] += 1

        threads = [
            threading.Thread(target=target) for target in (run_inserts, run_scans, run_scans)
        ]
        for thread in threads:
            thread.start()
        while time.time() < end_time and not violations:
            collection.insert_many(
                {"_id": key, "k": -key, "exp": PAST, "tags": [key]}
                for key in range(rng.randrange(KEY_COUNT // 2), KEY_COUNT)
            )
            if rng.random() < 0.5:
                client.admin.command(
                    "moveRange",
                    "t.c",
                    min={"_id": rng.choice([0, KEY_COUNT // 2])},
                    toShard=f"shard{rng.randrange(2)}",
                )
                counts["move"] += 1
            while collection.find_one({"_id": {"$type": "int"}}) and time.time() < end_time + 20:
                time.sleep(0.1)
            counts["round"] += 1
            time.sleep(rng.random() * 0.5)
            if rng.random() < 0.2:
                node = rng.choice(cluster.wait_for_members(f"shard{rng.randrange(2)}"))
                cluster.kill_node(node)
                cluster.start_node(node)
                counts["restart"] += 1
        for thread in threads:
            thread.join()
        time.sleep(2)
        for name in collection.index_information():
            if {document["_id"] for document in collection.find({}, {"_id": 1}).hint(name)} != live:
                violations.append(f"index {name} differs")
        if (
            result := run_waybill("compare-members", "--directory", cluster.directory, check=False)
        ).returncode:
            violations.append(result.stdout)
        print(dict(counts))
    return violations[:4] or None


run_case(case)
