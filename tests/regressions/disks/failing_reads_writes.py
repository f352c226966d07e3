"""Checks that writes apply exactly once, with exact replies, while table file reads fail at random.

Usage: failing_reads_writes.py SECONDS SEED [ERRNO]. A write that fails at the client may have any
documented outcome.
"""

import copy
import ctypes
import mmap
import os
import random
import subprocess
import sys
import time
from collections import Counter

from bson import MinKey
from harness import Cluster, is_running, run_case, run_waybill
from pymongo import DeleteOne, InsertOne, ReturnDocument, UpdateOne
from pymongo.errors import BulkWriteError, DuplicateKeyError, PyMongoError

COUNT = 3000


def case():
    random.seed(int(sys.argv[2]))
    error_number = int(sys.argv[3]) if len(sys.argv) > 3 else 0
    cluster = Cluster(
        2,
        1,
        cache_bytes="1MiB",
        log_window_bytes="16MiB",
        balancer_enabled="false",
        range_removal_delay_ms=100,
        read_thread_count=2,
        maintenance_bytes_per_second=0,
        election_timeout_ms=400,
        migration_bytes_per_second=0,
    )
    library = os.path.join(cluster.root, "failing_reads.so")
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "failing_reads.c")
    subprocess.run(["gcc", "-O1", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    with open(os.path.join(cluster.root, "rates"), "w+b") as file:
        file.truncate(4096)
        shared = (ctypes.c_int * 7).from_buffer(mmap.mmap(file.fileno(), 4096))
    shared[6] = error_number
    os.environ.update(LD_PRELOAD=library, READ_FAULT_FILE=os.path.join(cluster.root, "rates"))
    with cluster:
        client = cluster.connect()
        parcels = client.test.parcels
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.admin.command("shardCollection", "test.parcels", key={"shipment": 1})
        client.admin.command("split", "test.parcels", middle={"shipment": COUNT // 4})
        parcels.create_index([("shipment", 1), ("slot", 1)], unique=True)
        parcels.create_index("group")
        parcels.create_index("tags")
        nodes, counts, owner = cluster.list_nodes(), Counter(), "shard0"

        def make_document(key):
            size = 700_000 if key % 1000 == 7 else 2000
            return {
                "_id": key,
                "shipment": key // 2,
                "slot": key % 2,
                "group": key % 97,
                "tags": [key % 13, key % 17 + 20],
                "count": 0,
                "label": random.randbytes(size),
            }

        def read_state():
            shared[:3] = [0, 0, 0]
            for _ in range(300):
                try:
                    return {
                        document["_id"]: document["count"]
                        for document in parcels.find({}, {"count": 1})
                    }
                except PyMongoError:
                    time.sleep(0.1)

        parcels.insert_many([make_document(key) for key in range(COUNT)])
        model = dict.fromkeys(range(COUNT), 0)
        sessions = [client.start_session() for _ in range(50)]
        deadline = time.monotonic() + int(sys.argv[1])
        while time.monotonic() < deadline:
            shared[:3] = [
                random.choice([3000, 9000]),
                random.choice([0, 0, 3, 20] if error_number else [10, 100, 300]),
                0,
            ]
            kind = random.choice(
                [
                    "bulk",
                    "bulk",
                    "many",
                    "many",
                    "modify",
                    "delete",
                    "unique",
                    "keyless",
                    "group",
                    "move",
                ]
            )
            before, session = copy.copy(model), random.choice(sessions)
            key = random.randrange(COUNT)
            target = {"_id": key, "shipment": key // 2}
            try:
                found = expected = None
                if kind == "bulk":
                    requests, expected = [], Counter()
                    for key in random.sample(range(COUNT), 40):
                        target = random.choice(
                            [
                                {"_id": key, "shipment": key // 2},
                                {"shipment": key // 2, "slot": key % 2},
                            ]
                        )
                        if key not in model:
                            requests.append(InsertOne(make_document(key)))
                            model[key] = 0
                            expected["nInserted"] += 1
                        elif random.random() < 0.1:
                            requests.append(DeleteOne(target))
                            del model[key]
                            expected["nRemoved"] += 1
                        else:
                            requests.append(UpdateOne(target, {"$inc": {"count": 1}}))
                            model[key] += 1
                            expected["nModified"] += 1
                    result = parcels.bulk_write(
                        requests, ordered=random.random() < 0.5, session=session
                    ).bulk_api_result
                    found = +Counter(
                        {name: result[name] for name in ("nInserted", "nRemoved", "nModified")}
                    )
                elif kind == "many":
                    query, keys = random.choice(
                        [
                            ({"group": key % 97}, range(key % 97, COUNT, 97)),
                            ({"tags": key % 13}, range(key % 13, COUNT, 13)),
                            (
                                {"shipment": {"$gte": key // 2, "$lt": key // 2 + 150}},
                                range(key // 2 * 2, key // 2 * 2 + 300),
                            ),
                        ]
                    )
                    keys = [key for key in keys if key in model]
                    model.update((key, model[key] + 1) for key in keys)
                    found, expected = (
                        parcels.update_many(
                            query, {"$inc": {"count": 1}}, session=session
                        ).modified_count,
                        len(keys),
                    )
                elif kind == "delete":
                    expected = sum(
                        model.pop(other, None) is not None
                        for other in range(key // 2 * 2, key // 2 * 2 + 20)
                    )
                    found = parcels.delete_many(
                        {"shipment": {"$gte": key // 2, "$lt": key // 2 + 10}}, session=session
                    ).deleted_count
                elif kind in ("modify", "keyless"):
                    if key in model:
                        expected = model[key] = model[key] + 1
                    query = (
                        target
                        if kind == "modify"
                        else random.choice([{"_id": key}, {"group": key % 97, "_id": key}])
                    )
                    document = parcels.find_one_and_update(
                        query,
                        {"$inc": {"count": 1}},
                        {"count": 1},
                        return_document=ReturnDocument.AFTER,
                        session=session,
                    )
                    found = document and document["count"]
                elif kind == "unique" and key in model:
                    try:
                        found = parcels.insert_one(
                            {**make_document(key), "_id": random.choice([key, -key - 1])},
                            session=session,
                        )
                    except DuplicateKeyError:
                        pass
                elif kind == "group":
                    shared[1] = min(shared[1], 10)
                    match = random.choice(
                        [{}, {"tags": {"$gte": 0}}, {"$or": [{"group": {"$gte": 0}}, {"tags": 3}]}]
                    )
                    found = list(
                        parcels.aggregate(
                            [
                                {"$match": match},
                                {"$group": {"_id": 0, "n": {"$sum": 1}, "sum": {"$sum": "$count"}}},
                            ]
                        )
                    )
                    expected = [{"_id": 0, "n": len(model), "sum": sum(model.values())}]
                elif kind == "move":
                    shared[1] = min(shared[1], 10)
                    owner = "shard1" if owner == "shard0" else "shard0"
                    client.admin.command(
                        "moveRange",
                        "test.parcels",
                        min={"shipment": MinKey()},
                        max={"shipment": COUNT // 4},
                        toShard=owner,
                    )
                counts[kind] += 1
                if found != expected:
                    return f"{kind} {key}: got {found}, expected {expected}"
                if random.random() < 0.15 and (state := read_state()) != model:
                    return f"after {kind}: {sorted(set(state.items()) ^ set(model.items()))[:20]}"
            except PyMongoError as error:
                details = getattr(error, "details", None) or {}
                errors = (
                    details.get("writeErrors") if isinstance(error, BulkWriteError) else [details]
                )
                counts[f"{kind} error {errors[0].get('code') if errors else None}"] += 1
                time.sleep(0.5)
                state = read_state()
                wrong = [
                    key
                    for key in state.keys() | model.keys()
                    if state.get(key) not in (before.get(key), model.get(key))
                ]
                changed_count = sum(
                    state.get(key) != before.get(key) for key in state.keys() | before.keys()
                )
                if wrong or (error.has_error_label("NoWritesPerformed") and changed_count):
                    return (
                        f"after {kind} failed with {str(error)[:500]}: wrong {wrong[:10]}, "
                        f"{changed_count} changed"
                    )
                if (
                    isinstance(error, BulkWriteError)
                    and not details["writeConcernErrors"]
                    and changed_count
                    != details["nInserted"] + details["nRemoved"] + details["nModified"]
                ):
                    return f"{changed_count} changed after {str(details)[:800]}"
                if changed_count and counts[f"{kind} partly applied"] < 2:
                    print(
                        kind,
                        changed_count,
                        "changed after",
                        type(error).__name__,
                        str(error)[:400],
                        flush=True,
                    )
                counts[f"{kind} partly applied"] += changed_count > 0
                model = state
            for node in nodes:
                if not is_running(node["pid"]):
                    log = open(node["log_file"], errors="replace").read()[-2500:]
                    if (
                        "cannot finish a rebuild" not in log[-500:]
                        and "checkpoint install failed" not in log[-500:]
                    ):
                        return f"{node['name']} exited: {log}"
                    shared[1] = 0
                    cluster.start_node(node)
                    node["pid"] = cluster.get_node(node["name"])["pid"]
        print(dict(counts), "failed reads:", shared[3:6])
        if read_state() != model:
            return "the final state differs"
        time.sleep(3)
        result = run_waybill("compare-members", "--directory", cluster.directory, check=False)
        if result.returncode != 0:
            return result.stdout + result.stderr


run_case(case)
