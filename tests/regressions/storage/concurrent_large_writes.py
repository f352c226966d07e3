"""Races writes that are prepared in the background against each other, TTL, unique builds, moves
and failovers.

Usage: concurrent_large_writes.py SECONDS SEED. Checks counters, unique keys, single upserts and
renewed TTL dates.
"""

import collections
import datetime
import glob
import os
import random
import sys
import threading
import time
import traceback

from harness import Cluster, run_case, run_waybill
from pymongo.errors import DuplicateKeyError, PyMongoError

DURATION_S, SEED = int(sys.argv[1]), int(sys.argv[2])
random.seed(SEED)


def case():
    with Cluster(
        2,
        1,
        cache_bytes="4MiB",
        ttl_interval_ms=20,
        log_window_bytes="8MiB",
        range_removal_delay_ms=500,
        balancer_enabled="false",
    ) as cluster:
        client = cluster.connect()
        database, problems, counts = client.d, [], collections.Counter()
        for name in ("counters", "upserts", "leases"):
            client.admin.command("shardCollection", f"d.{name}", key={"k": 1})
            client.admin.command("split", f"d.{name}", middle={"k": 2})
        database.counters.create_index("n")
        database.counters.create_index("tags")
        database.counters.insert_many(
            [
                {"_id": key, "k": key, "n": 0, "tags": list(range(300)), "p": os.urandom(size)}
                for key, size in enumerate([10, 70000, 300000, 600000])
            ]
        )
        database.unique.create_index("u", unique=True)
        database.leases.create_index("t", expireAfterSeconds=0)
        certain, uncertain, lock = collections.Counter(), collections.Counter(), threading.Lock()
        end_time = time.time() + DURATION_S

        def increment_counter():
            key = random.randrange(4)
            update = random.choice(
                [
                    {"$inc": {"n": 1}},
                    {"$inc": {"n": 1}, "$set": {"q": os.urandom(random.choice([20000, 280000]))}},
                    {"$inc": {"n": 1}, "$set": {"tags": random.sample(range(2000), 300)}},
                ]
            )
            kind = random.randrange(5)
            keys = range(4) if kind == 4 else [key]
            try:
                if kind == 4:
                    assert (
                        database.counters.update_many(
                            random.choice([{}, {"n": {"$gte": 0}}]), update
                        ).modified_count
                        == 4
                    ), "updateMany count"
                elif kind == 3:
                    assert database.counters.find_one_and_update(
                        {"k": key, "n": {"$gte": 0}}, update, sort=[("n", 1)]
                    ), "findAndModify"
                else:
                    assert (
                        database.counters.update_one(
                            [{"k": key}, {"_id": key}, {"_id": key, "k": key}][kind], update
                        ).modified_count
                        == 1
                    ), f"updateOne {kind}"
                target = certain
            except PyMongoError:
                target = uncertain
            with lock:
                target.update(keys)

        def claim_keys():
            key, block = random.randrange(6), random.randrange(5)
            values = random.choice(
                [
                    list(range(block * 1000, block * 1000 + 400)),
                    [block * 1000 + 399],
                    [-1 - key],
                    list(range(block * 1000 + 399, block * 1000 + 700)),
                ]
            )
            try:
                database.unique.update_one({"_id": key}, {"$set": {"u": values}}, upsert=True)
            except DuplicateKeyError:
                counts["duplicate"] += 1
            documents = list(database.unique.find({"u": {"$in": [block * 1000 + 399]}}, {"_id": 1}))
            assert len(documents) <= 1, f"unique key held by {documents}"

        def upsert_document():
            key = int(time.time() * 8) % 100000
            database.upserts.update_one(
                random.choice([{"k": key}, {"k": key, "z": None}]),
                {"$inc": {"n": 1}, "$set": {"p": "x" * random.choice([1, 20000, 300000])}},
                upsert=True,
            )
            assert database.upserts.count_documents({"k": key}) <= 1, f"two upserts of {key}"
            database.upserts.delete_many({"k": {"$lt": key - 200}})

        def renew_lease():
            key, identifier = random.randrange(4), random.getrandbits(60)
            database.leases.insert_one(
                {
                    "_id": identifier,
                    "k": key,
                    "t": datetime.datetime(2000, 1, 1),
                    "p": "x" * random.choice([1, 300000]),
                }
            )
            time.sleep(random.random() * 0.03)
            if database.leases.update_one(
                {"_id": identifier, "k": key}, {"$set": {"t": datetime.datetime(2100, 1, 1)}}
            ).matched_count:
                time.sleep(0.1)
                counts["renewed"] += 1
                assert (
                    database.leases.delete_one({"_id": identifier, "k": key}).deleted_count == 1
                ), "a renewed lease expired"

        def build_unique_index():
            collection = database.built
            collection.drop()
            collection.insert_many(
                [
                    {"_id": key, "u": [key], "p": "x" * (300000 if key % 1000 == 0 else 1)}
                    for key in range(3000)
                ]
            )
            is_done = threading.Event()

            def flip_duplicates():
                while not is_done.is_set():
                    key = random.choice([0, 1000, 2000, random.randrange(3000)])
                    for values in (
                        [key, (key + 1500) % 3000]
                        + list(
                            range(10000 + key * 400, 10000 + key * 400 + random.choice([0, 300]))
                        ),
                        [key],
                    ):
                        try:
                            collection.update_one({"_id": key}, {"$set": {"u": values}})
                        except PyMongoError:
                            pass
                        if is_done.is_set():
                            return
                    time.sleep(0.01)

            thread = threading.Thread(target=flip_duplicates)
            thread.start()
            try:
                collection.create_index("u", unique=True)
                is_built = True
            except DuplicateKeyError:
                is_built = False
            finally:
                is_done.set()
                thread.join()
            counts[f"built_{is_built}"] += 1
            if is_built:
                values = [
                    value for document in collection.find({}, {"u": 1}) for value in document["u"]
                ]
                assert len(values) == len(set(values)), "a unique index holds a duplicate"
                assert collection.count_documents({"u": {"$gte": 0}}, hint="u_1") == 3000, (
                    "index count"
                )

        def move_range():
            client.admin.command(
                "moveChunk",
                f"d.{random.choice(['counters', 'upserts', 'leases'])}",
                find={"k": random.choice([0, 3])},
                to=random.choice(["shard0", "shard1"]),
            )
            time.sleep(1)

        def run_loop(function):
            while time.time() < end_time and not problems:
                try:
                    function()
                    counts[function.__name__] += 1
                except PyMongoError as error:
                    counts[f"{function.__name__} {getattr(error, 'code', None)}"] += 1
                except Exception:
                    problems.append(traceback.format_exc()[-400:])

        functions = (
            [increment_counter] * 4
            + [claim_keys] * 3
            + [upsert_document] * 3
            + [renew_lease] * 2
            + [build_unique_index, move_range]
        )
        threads = [threading.Thread(target=run_loop, args=(function,)) for function in functions]
        for thread in threads:
            thread.start()
        while time.time() < end_time - 8 and not problems:
            time.sleep(5)
            node = random.choice(cluster.wait_for_members(random.choice(["shard0", "shard1"]))[:2])
            cluster.kill_node(node)
            time.sleep(random.choice([0, 2]))
            cluster.start_node(node)
            counts["kill"] += 1
        for thread in threads:
            thread.join()
        for document in database.counters.find():
            key = document["_id"]
            if not certain[key] <= document["n"] <= certain[key] + uncertain[key]:
                problems.append(
                    f"counter {key} is {document['n']}, expected {certain[key]} + at most "
                    f"{uncertain[key]}"
                )
            if (
                database.counters.count_documents(
                    {"tags": document["tags"][0], "n": document["n"], "_id": key}, hint="tags_1"
                )
                != 1
            ):
                problems.append("index")
        time.sleep(3)
        comparison = run_waybill("compare-members", "--directory", cluster.directory, check=False)
        if comparison.returncode:
            problems.append(comparison.stdout)
        lines = [line for path in glob.glob(f"{cluster.directory}/logs/*") for line in open(path)]
        problems += [
            line[:400] for line in lines if '"level":"error"' in line or not line.startswith("{")
        ][:10]
        print(
            dict(counts),
            "uncertain",
            dict(uncertain),
            "rebuilds",
            sum("rebuild_finished" in line for line in lines),
        )
        return "\n".join(problems) or None


run_case(case)
