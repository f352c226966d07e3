"""TTL renewals beside moves, index changes and failovers, checked against a model and a change
stream.

Usage: expiry_load.py SECONDS SEED. Exit status 1 on a violation.
"""

import collections
import datetime
import os
import random
import signal
import sys
import threading
import time

from bson import MinKey
from harness import Cluster, run_case, run_waybill
from pymongo.errors import PyMongoError

DURATION_S, SEED = float(sys.argv[1]), int(sys.argv[2])
WORKER_COUNT, KEY_COUNT, RANGE_COUNT = 5, 240, 6
FAR_S = 10**6


def make_date(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC)


def case():
    violations, counts = [], collections.Counter()
    with Cluster(
        3,
        2,
        ttl_interval_ms=20,
        range_removal_delay_ms=100,
        cache_bytes="16MiB",
        max_replay_bytes="8MiB",
        balancer_enabled="false",
        migration_bytes_per_second=0,
    ) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "t.c", key={"k": 1})
        client.t.c.create_index("exp", expireAfterSeconds=0)
        client.t.c.create_index("tags")
        bounds = [MinKey()] + [i * KEY_COUNT // RANGE_COUNT for i in range(1, RANGE_COUNT)]
        for bound in bounds[1:]:
            client.admin.command("split", "t.c", middle={"k": bound})
        end_time = time.time() + DURATION_S
        stream_state, is_stream_done = {}, threading.Event()
        stream = cluster.connect(1).t.c.watch(
            [{"$project": {"operationType": 1, "documentKey": 1}}], max_await_time_ms=200
        )

        def run_stream():
            nonlocal stream
            while True:
                try:
                    event = stream.try_next()
                except PyMongoError as error:
                    counts[f"stream_error_{getattr(error, 'code', 0)}"] += 1
                    try:
                        stream = cluster.connect(1).t.c.watch(
                            [{"$project": {"operationType": 1, "documentKey": 1}}],
                            resume_after=stream.resume_token,
                            max_await_time_ms=200,
                        )
                    except PyMongoError:
                        time.sleep(0.5)
                    if time.time() > end_time + 30:
                        return
                    continue
                if event is None:
                    if is_stream_done.is_set():
                        return
                    continue
                key, kind = event["documentKey"]["k"], event["operationType"]
                counts["event_" + kind] += 1
                if stream_state.get(key, False) == (kind == "insert"):
                    violations.append(
                        f"stream: {kind} of {key} with exists={stream_state.get(key)}"
                    )
                stream_state[key] = kind != "delete"

        def run_worker(index):
            rng = random.Random(SEED * 100 + index)
            collection = cluster.connect(index % 2, retryWrites=index < 3).t.c
            keys = list(range(index, KEY_COUNT, WORKER_COUNT))
            # Each key has a list of possible states: None, or (version, expiry).
            model = {key: [None] for key in keys}
            version = 0

            def check(key, document, label):
                now = time.time()
                states = model[key]
                if document is None:
                    if not any(state is None or state[1] <= now + 0.01 for state in states):
                        violations.append(f"{label}: {key} is absent, expected {states} at {now}")
                elif not any(state and state[0] == document["v"] for state in states):
                    violations.append(f"{label}: {key} has v={document['v']}, expected {states}")

            recent = keys[0]
            while time.time() < end_time and not violations:
                key = recent if rng.random() < 0.6 else rng.choice(keys)
                recent = key
                version += 1
                expiry = time.time() + (FAR_S if rng.random() < 0.5 else rng.uniform(-0.02, 0.03))
                fields = {
                    "v": version,
                    "exp": make_date(expiry)
                    if rng.random() < 0.8
                    else [make_date(expiry + FAR_S), "x", make_date(expiry)],
                }
                choice = rng.random()
                if choice < 0.03:
                    fields["pad"] = rng.randbytes(rng.choice([70000, 300000, 1200000]))
                elif choice < 0.05:
                    fields["tags"] = list(range(version, version + 3000))
                elif choice < 0.2:
                    fields.update(pad=b"", tags=[version])
                try:
                    kind = rng.random()
                    if kind < 0.2:
                        document = collection.find_one({"k": key}, {"v": 1})
                        check(key, document, "find")
                        if document is None and len(model[key]) == 1:
                            model[key] = [None]
                    elif kind < 0.3:
                        result = collection.update_many({"_id": key}, {"$set": fields})
                        if result.matched_count == 0:
                            check(key, None, "updateMany")
                            model[key] = [None]
                        else:
                            if model[key] == [None] or result.matched_count > 1:
                                violations.append(
                                    f"updateMany matched {result.matched_count} of {key}: "
                                    f"{model[key]}"
                                )
                            model[key] = [(version, expiry)]
                    else:
                        document = collection.find_one_and_update(
                            {"k": key, "_id": key}, {"$set": fields}, {"v": 1}, upsert=True
                        )
                        check(key, document, "findAndModify")
                        counts["renewed" if document else "inserted"] += 1
                        model[key] = [(version, expiry)]
                except PyMongoError as error:
                    counts[f"error_{getattr(error, 'code', type(error).__name__)}"] += 1
                    model[key].append((version, expiry))
                if rng.random() < 0.3:
                    time.sleep(rng.uniform(0, 0.03))
            for key in keys:
                check(key, collection.find_one({"k": key}, {"v": 1}), "final")

        def run_moves():
            rng = random.Random(SEED + 1)
            admin = cluster.connect(0).admin
            bound = bounds[0]
            while time.time() < end_time and not violations:
                if rng.random() < 0.4:
                    bound = rng.choice(bounds)
                try:
                    admin.command(
                        "moveRange",
                        "t.c",
                        min={"k": bound},
                        toShard=f"shard{rng.randrange(3)}",
                        maxTimeMS=10000,
                    )
                    counts["move"] += 1
                except PyMongoError as error:
                    counts[f"move_error_{getattr(error, 'code', 0)}"] += 1

        def run_index_changes():
            rng = random.Random(SEED + 2)
            database = cluster.connect(1).t
            while time.time() < end_time and not violations:
                time.sleep(rng.uniform(0.2, 1.5))
                try:
                    choice = rng.randrange(4)
                    if choice == 0:
                        database.command(
                            "collMod", "c", index={"name": "exp_1", "expireAfterSeconds": 5}
                        )
                        database.command(
                            "collMod", "c", index={"name": "exp_1", "expireAfterSeconds": 0}
                        )
                    elif choice == 1:
                        database.c.drop_index("exp_1")
                        database.c.create_index("exp", expireAfterSeconds=0)
                    elif choice == 2:
                        database.c.create_index([("v", 1), ("exp", -1)])
                    else:
                        database.c.drop_index("v_1_exp_-1")
                    counts["index_change"] += 1
                except PyMongoError as error:
                    counts[f"index_error_{getattr(error, 'code', 0)}"] += 1

        def run_faults():
            rng = random.Random(SEED + 3)
            while time.time() < end_time - 5 and not violations:
                time.sleep(rng.uniform(1, 3))
                members = cluster.wait_for_members(
                    rng.choice(["shard0", "shard1", "shard2", "config"])
                )
                node = members[0] if rng.random() < 0.7 else members[1]
                if rng.random() < 0.6:
                    cluster.kill_node(node)
                    time.sleep(0.5)
                    cluster.start_node(node)
                else:
                    cluster.send_signal(node, signal.SIGSTOP)
                    time.sleep(rng.uniform(0.3, 2.5))
                    cluster.send_signal(node, signal.SIGCONT)
                counts["fault"] += 1

        stream_thread = threading.Thread(target=run_stream)
        stream_thread.start()
        threads = [threading.Thread(target=run_worker, args=(i,)) for i in range(WORKER_COUNT)] + [
            threading.Thread(target=f) for f in (run_moves, run_index_changes, run_faults)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(2)
        is_stream_done.set()
        stream_thread.join()
        keys = sorted(document["k"] for document in client.t.c.find({}, {"k": 1}))
        if keys != sorted(key for key, exists in stream_state.items() if exists):
            violations.append("the stream's replay differs from the collection")
        for name in client.t.c.index_information():
            if (
                sorted(document["k"] for document in client.t.c.find({}, {"k": 1}).hint(name))
                != keys
            ):
                violations.append(f"index {name} differs")
        if run_waybill("compare-members", "--directory", cluster.directory, check=False).returncode:
            violations.append("members differ")
        os.system(
            f'grep -rhE \'"level": ?"(error|fatal)"|fatal signal\' {cluster.directory} '
            "--include=*.log | cut -c1-400 | head -5"
        )
        print(dict(counts))
    return violations[:5] or None


run_case(case)
