"""Model-checked load on a small cache, with kills, step-downs, compactions and page cache
evictions.

Each worker owns one collection and compares every read (by key, by scan, by index, on followers)
with its model.
Usage: storage_load.py SECONDS SEED [NAME=VALUE ...]. Exits with 1 on a wrong answer, an unexpected
error or a node exit.
"""

import glob
import json
import multiprocessing
import os
import random
import sys
import time
import traceback

import pymongo
from harness import BASE_PORT, Cluster, is_running, run_case, run_waybill
from pymongo import MongoClient, ReadPreference, ReplaceOne
from pymongo.errors import OperationFailure, PyMongoError

DURATION_S, SEED = int(sys.argv[1]), int(sys.argv[2])
SETTINGS = {
    "cache_bytes": "2MiB",
    "range_removal_delay_ms": 300,
    "log_window_bytes": "16MiB",
    "balancer_enabled": "false",
    "scrub_interval_ms": 20000,
    **dict(argument.split("=") for argument in sys.argv[3:]),
}
KEY_COUNT = 12000
TRANSIENT_CODES = {None, 262, 462, 91, 189, 10107, 11602, 117, 133, 6, 7, 89, 276, 43, 50}


def call_with_retries(function):
    for _ in range(60):
        try:
            return function()
        except PyMongoError as error:
            code = getattr(error, "code", None)
            if isinstance(error, pymongo.errors.BulkWriteError):
                code = (error.details["writeErrors"] or [{"code": 262}])[0]["code"]
            if code not in TRANSIENT_CODES:
                raise
            last_error = error
            time.sleep(0.2)
    raise last_error


def run_worker(number, end_time, results):
    generator = random.Random(SEED * 100 + number)
    client = MongoClient("127.0.0.1", BASE_PORT)
    session = client.start_session(causal_consistency=True)
    name = f"c{number}"
    collection = client.d[name]
    follower_view = collection.with_options(read_preference=ReadPreference.SECONDARY)
    shard_field = "k" if number % 2 else "_id"
    shards = [shard["_id"] for shard in client.admin.command("listShards")["shards"]]
    model, counts, history = {}, {}, []
    indexes = set()

    def create_collection():
        call_with_retries(
            lambda: client.admin.command("shardCollection", f"d.{name}", key={shard_field: 1})
        )

    def make_document(key, padding_bytes):
        tags = [
            generator.randrange(3000)
            for _ in range(generator.choice([0, 1, 3, 400] if padding_bytes > 5000 else [0, 1, 2]))
        ]
        return {
            "_id": key,
            "k": key,
            "a": generator.randrange(50),
            "t": tags,
            "v": generator.randrange(1 << 30),
            "p": generator.randbytes(padding_bytes),
        }

    def compare(description, got, expected):
        if got != expected:
            got_ids, expected_ids = [d["_id"] for d in got], [d["_id"] for d in expected]
            raise AssertionError(
                f"{description}: got {len(got)} expected {len(expected)} missing "
                f"{sorted(set(expected_ids) - set(got_ids))[:10]} "
                f"extra {sorted(set(got_ids) - set(expected_ids))[:10]} differing "
                f"{[d['_id'] for d in got if model.get(d['_id']) != d][:10]}"
            )

    def replace_documents(documents):
        call_with_retries(
            lambda: collection.bulk_write(
                [ReplaceOne({"_id": d["_id"], "k": d["k"]}, d, upsert=True) for d in documents],
                ordered=False,
                session=session,
            )
        )
        model.update({d["_id"]: d for d in documents})

    try:
        create_collection()
        while time.time() < end_time:
            low = generator.randrange(KEY_COUNT)
            high = low + generator.choice([1, 20, 300, 1500, 4000])
            bounds = {shard_field: {"$gte": low, "$lt": high}}
            keys = [key for key in range(low, high) if key in model]
            view = generator.choice([collection, collection, follower_view])
            operation = generator.choices(
                [
                    "fill",
                    "large",
                    "delete",
                    "set",
                    "push",
                    "scan",
                    "get",
                    "index_read",
                    "index",
                    "move",
                    "drop",
                    "delete_by_index",
                ],
                [10, 5, 5, 5, 8, 25, 15, 12, 1.5, 2, 0.1, 1],
            )[0]
            history.append((operation, low, high, view is collection))
            counts[operation] = counts.get(operation, 0) + 1
            if operation == "fill":
                size = generator.choice([0, 30, 400])
                replace_documents(
                    [make_document(key, size) for key in range(low, min(high, low + 2500))]
                )
            elif operation == "large":
                replace_documents(
                    [
                        make_document(
                            low - low % 1000 + generator.randrange(2),
                            generator.choice([20000, 70000, 300000, 530000, 1100000]),
                        )
                    ]
                )
            elif operation == "delete":
                call_with_retries(lambda: collection.delete_many(bounds, session=session))
                for key in keys:
                    del model[key]
            elif operation == "delete_by_index":
                value = generator.randrange(50)
                call_with_retries(
                    lambda: collection.delete_many(
                        {"a": {"$gte": value, "$lt": value + 10}}, session=session
                    )
                )
                for key in [key for key, d in model.items() if value <= d["a"] < value + 10]:
                    del model[key]
            elif operation == "set":
                value = generator.randrange(50)
                call_with_retries(
                    lambda: collection.update_many(bounds, {"$set": {"a": value}}, session=session)
                )
                for key in keys:
                    model[key]["a"] = value
            elif operation == "push":
                key = generator.choice([low, low - low % 1000, low - low % 1000 + 1])
                values = [generator.randrange(3000) for _ in range(generator.choice([1, 300]))]
                call_with_retries(
                    lambda: collection.update_one(
                        {shard_field: key}, {"$addToSet": {"t": {"$each": values}}}, session=session
                    )
                )
                if key in model:
                    for value in values:
                        if value not in model[key]["t"]:
                            model[key]["t"].append(value)
            elif operation == "scan":
                direction = generator.choice([1, 1, -1])
                for _ in range(generator.choice([1, 3])):
                    compare(
                        f"scan {direction}",
                        call_with_retries(
                            lambda: list(
                                view.find(bounds, session=session).sort(shard_field, direction)
                            )
                        ),
                        [model[key] for key in keys[::direction]],
                    )
                limit = generator.choice([1, 5, 150])
                expected = sorted(
                    key for key in model if (key >= low if direction == 1 else key <= low)
                )[::direction][:limit]
                compare(
                    "limit",
                    call_with_retries(
                        lambda: list(
                            view.find(
                                {shard_field: {"$gte" if direction == 1 else "$lte": low}},
                                session=session,
                            )
                            .sort(shard_field, direction)
                            .limit(limit)
                        )
                    ),
                    [model[key] for key in expected],
                )
            elif operation == "get":
                chosen = sorted(
                    {generator.randrange(KEY_COUNT) for _ in range(generator.choice([1, 40]))}
                    | {low - low % 1000}
                )
                field = generator.choice(["_id", shard_field])
                compare(
                    "get",
                    sorted(
                        call_with_retries(
                            lambda: list(view.find({field: {"$in": chosen}}, session=session))
                        ),
                        key=lambda d: d["_id"],
                    ),
                    [model[key] for key in chosen if key in model],
                )
            elif operation == "index_read":
                value = generator.randrange(50)
                got = call_with_retries(lambda: list(view.find({"a": value}, session=session)))
                compare(
                    "a",
                    sorted(got, key=lambda d: d["_id"]),
                    [model[key] for key in sorted(model) if model[key]["a"] == value],
                )
                count = call_with_retries(
                    lambda: view.count_documents({"a": {"$gte": value}}, session=session)
                )
                assert count == sum(d["a"] >= value for d in model.values()), "count"
                value = generator.randrange(3000)
                got = call_with_retries(
                    lambda: list(
                        view.find({"t": {"$in": [value, value + 1, value + 2]}}, session=session)
                    )
                )
                compare(
                    "t",
                    sorted(got, key=lambda d: d["_id"]),
                    [
                        model[key]
                        for key in sorted(model)
                        if {value, value + 1, value + 2} & set(model[key]["t"])
                    ],
                )
            elif operation == "index":
                field = generator.choice("at")
                if field in indexes:
                    try:
                        call_with_retries(
                            lambda: collection.drop_index(f"{field}_1", session=session)
                        )
                    except OperationFailure as error:
                        if error.code != 27:
                            raise
                else:
                    call_with_retries(lambda: collection.create_index(field, session=session))
                indexes ^= {field}
            elif operation == "move":
                try:
                    try:
                        client.admin.command(
                            "split", f"d.{name}", middle={shard_field: low - low % 2000}
                        )
                    except OperationFailure:
                        pass
                    client.admin.command(
                        "moveChunk",
                        f"d.{name}",
                        find={shard_field: low},
                        to=generator.choice(shards),
                    )
                except PyMongoError:
                    counts["failed_move"] = counts.get("failed_move", 0) + 1
            elif operation == "drop":
                call_with_retries(lambda: collection.drop(session=session))
                model.clear()
                indexes.clear()
                create_collection()
        compare(
            "final",
            call_with_retries(lambda: list(collection.find().sort(shard_field, 1))),
            [model[key] for key in sorted(model)],
        )
        total = call_with_retries(collection.estimated_document_count)
        assert total == len(model), f"unfiltered count {total}, expected {len(model)}"
        results.put((number, None, counts))
    except BaseException:
        results.put((number, traceback.format_exc()[-1500:] + str(history[-8:]), counts))


def case():
    generator = random.Random(SEED)
    problems = []
    with Cluster(2, 1, **SETTINGS) as cluster:
        end_time = time.time() + DURATION_S
        results = multiprocessing.Queue()
        workers = [
            multiprocessing.Process(target=run_worker, args=(number, end_time, results))
            for number in range(3)
        ]
        for worker in workers:
            worker.start()
        fault_count = 0
        while time.time() < end_time - 5 and any(worker.is_alive() for worker in workers):
            for _ in range(20):
                time.sleep(0.2)
                for path in glob.glob(f"{cluster.directory}/**/*.sst", recursive=True):
                    try:
                        if generator.random() < 0.3:
                            with open(path) as file:
                                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                    except OSError:
                        pass
            nodes = [
                node
                for node in json.loads(cluster.run("status", "--json", check=False).stdout)["nodes"]
                if node["name"].startswith("shard")
            ]
            dead = [node for node in nodes if not node.get("pid") or not is_running(node["pid"])]
            if dead:
                problems.append(f"exited: {[node['name'] for node in dead]}")
                break
            node = generator.choice(nodes)
            fault = generator.choice(["kill", "kill", "long_kill", "compact", "kill_set", "none"])
            fault_count += 1
            if fault == "compact":
                for path in glob.glob(f"{cluster.directory}/shard*/**/store", recursive=True):
                    open(f"{path}/compact", "w").close()
            elif fault != "none":
                victims = (
                    [other for other in nodes if other["name"][:-1] == node["name"][:-1]]
                    if fault == "kill_set"
                    else [node]
                )
                for victim in victims:
                    cluster.kill_node(victim)
                if fault == "long_kill":
                    time.sleep(6)
                for victim in victims:
                    cluster.start_node(victim)
        for _ in workers:
            number, problem, counts = results.get(timeout=200)
            print(number, counts, flush=True)
            if problem:
                problems.append(problem)
        for name in ("shard0", "shard1"):
            cluster.wait_for_members(name)
        time.sleep(5)
        comparison = run_waybill("compare-members", "--directory", cluster.directory, check=False)
        if comparison.returncode:
            problems.append(comparison.stdout + comparison.stderr)
        events = {}
        for path in glob.glob(f"{cluster.directory}/**/*.log", recursive=True):
            for line in open(path, errors="replace"):
                if (
                    '"level":"error"' in line.replace(" ", "")
                    or "fatal" in line
                    or not line.startswith("{")
                ):
                    problems.append(f"{path}: {line[:400]}")
                elif "rebuild" in line:
                    events["rebuild"] = events.get("rebuild", 0) + 1
        print("faults", fault_count, events)
        if problems and os.environ.get("KEEP_ON_FAILURE"):
            os.environ["KEEP"] = "1"
    return "\n".join(problems[:20]) or None


run_case(case)
