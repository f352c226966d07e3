"""Load and checker: retried inserts and upserts into one name, which is renamed away, replaced and
sharded again and again.

Usage: rotation_load.py SEED SECONDS [--no-faults]. Every acknowledged document must be in exactly
one collection, a refused one in none, and no document in two.
"""

import collections
import itertools
import random
import signal
import sys
import threading
import time
import uuid

from bson import Binary, Int64, MinKey, Timestamp
from harness import Cluster, run_case
from pymongo import errors

SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2])
is_stopped, writes, statistics, values = (
    threading.Event(),
    [],
    collections.Counter(),
    itertools.count(),
)
SHARD_KEYS = [
    {"v": 1},
    {"v": "hashed"},
    {"_id": 1},
    {"_id": "hashed"},
    {"t": 1},
    {"t": "hashed"},
    {"g": 1, "_id": 1},
]


def run_writer(generator, clients):
    sessions, session_id = (
        [client.start_session() for client in clients],
        {"id": Binary(uuid.uuid4().bytes, 4)},
    )
    for session in sessions:
        _ = session.session_id  # Materializes the server session.
        session._server_session.session_id = session_id
    for number in itertools.count(1):
        if is_stopped.is_set():
            return
        batch = [next(values) for _ in range(generator.choice([1, 1, 4, 20]))]
        documents = [
            {
                "v": value,
                "g": value % 7,
                "t": Timestamp(0, 0),
                **({"_id": value} if generator.random() < 0.5 else {}),
            }
            for value in batch
        ]
        command = {"insert": "live", "documents": documents}
        if generator.random() < 0.3:
            command = {
                "update": "live",
                "updates": [
                    {
                        "q": {"v": value, "_id": value, "g": 1, "t": value},
                        "u": {"$inc": {"n": 1}},
                        "upsert": True,
                    }
                    for value in batch
                ],
            }
        command["ordered"] = generator.random() < 0.5
        is_retryable = generator.random() < 0.8
        if is_retryable:
            command["txnNumber"] = Int64(number)
        trace, is_acknowledged, may_be_applied = [], False, False
        for _ in range(5 if is_retryable else 1):
            index = generator.randrange(len(clients))
            limit = {"maxTimeMS": generator.choice([1, 3, 20])} if generator.random() < 0.15 else {}
            try:
                reply = clients[index].test.command({**command, **limit}, session=sessions[index])
                trace.append((reply["n"], reply.get("writeErrors")))
                is_acknowledged, may_be_applied = is_acknowledged or reply["n"] == len(batch), True
                if reply["n"] != len(batch):
                    print("INCOMPLETE", next(iter(command)), len(batch), trace, flush=True)
                if generator.random() < 0.6:
                    break
                time.sleep(generator.choice([0, 0.02, 0.3]))
            except errors.PyMongoError as error:
                code = getattr(error, "code", None)
                statistics[f"write {code}"] += 1
                trace.append((code, str(error)[:90]))
                may_be_applied |= not error.has_error_label("NoWritesPerformed")
        writes.append((batch, is_acknowledged, may_be_applied, next(iter(command)), trace))


def run_admin(generator, clients, command):
    try:
        generator.choice(clients).admin.command(command)
        statistics[f"{next(iter(command))} ok"] += 1
    except errors.PyMongoError as error:
        statistics[f"{next(iter(command))} {getattr(error, 'code', None)}"] += 1


def run_rotation(generator, clients):
    for number in itertools.count():
        if is_stopped.wait(generator.random() * 0.5):
            return
        action = generator.random()
        if action < 0.4:
            run_admin(
                generator,
                clients,
                {"shardCollection": "test.live", "key": generator.choice(SHARD_KEYS)},
            )
            continue
        run_admin(generator, clients, {"renameCollection": "test.live", "to": f"test.old{number}"})
        if action < 0.6:
            run_admin(
                generator,
                clients,
                {
                    "renameCollection": f"test.old{generator.randint(max(0, number - 3), number)}",
                    "to": "test.live",
                },
            )
        elif action < 0.8:
            run_admin(
                generator,
                clients,
                {"shardCollection": "test.live", "key": generator.choice(SHARD_KEYS)},
            )


def run_mover(generator, clients):
    while not is_stopped.wait(generator.random() * 0.1):
        try:
            config = generator.choice(clients).config
            record = config.collections.find_one({"_id": "test.live"})
            bounds = (
                [chunk["min"] for chunk in config.chunks.find({"uuid": record["uuid"]})]
                if record
                else [{"_id": MinKey()}]
            )
            if record and generator.random() < 0.3:
                run_admin(
                    generator,
                    clients,
                    {
                        "split": "test.live",
                        "middle": {
                            field: Int64(generator.choice([0, next(values)]))
                            for field in record["key"]
                        },
                    },
                )
            elif bounds:
                run_admin(
                    generator,
                    clients,
                    {
                        "moveRange": "test.live",
                        "min": generator.choice(bounds),
                        "toShard": f"shard{generator.randrange(3)}",
                    },
                )
        except errors.PyMongoError:
            pass


def run_faults(generator, cluster):
    while not is_stopped.wait(generator.random() * 2):
        nodes = [node for node in cluster.list_nodes() if node.get("pid")]
        primaries = [node for node in nodes if node["state"] == "primary"]
        node = generator.choice(primaries if primaries and generator.random() < 0.7 else nodes)
        statistics["faults"] += 1
        if generator.random() < 0.5:
            cluster.kill_node(node)
            cluster.start_node(node)
        else:
            cluster.send_signal(node, signal.SIGSTOP)
            time.sleep(generator.choice([0.3, 1]))
            cluster.send_signal(node, signal.SIGCONT)


def run_load():
    with Cluster(3, 3) as cluster:
        clients = [
            cluster.connect(index, retryWrites=False, serverSelectionTimeoutMS=5000)
            for index in range(3)
        ]
        workers = (
            [(run_writer, clients)] * 8
            + [(run_rotation, clients), (run_mover, clients)]
            + [(run_faults, cluster)] * ("--no-faults" not in sys.argv)
        )
        threads = [
            threading.Thread(
                target=worker, args=(random.Random(SEED * 100 + index), argument), daemon=True
            )
            for index, (worker, argument) in enumerate(workers)
        ]
        for thread in threads:
            thread.start()
        time.sleep(SECONDS)
        is_stopped.set()
        for thread in threads:
            thread.join(90)
            if thread.is_alive():
                return f"{thread.name} did not end"
        copies = collections.defaultdict(list)
        for name in clients[0].test.list_collection_names():
            for document in clients[0].test[name].find():
                copies[document["v"]] += [name] * document.get("n", 1)
        violation_count = 0
        for batch, is_acknowledged, may_be_applied, kind, trace in writes:
            counts = {len(copies[value]) for value in batch}
            if (
                max(counts) > 1
                or (is_acknowledged and counts != {1})
                or (not may_be_applied and counts != {0})
            ):
                violation_count += 1
                print("VIOLATION", kind, [copies[value] for value in batch][:4], trace, flush=True)
        print(len(writes), "writes", dict(sorted(statistics.items())))
        if stopped := [node["name"] for node in cluster.list_nodes() if not node.get("pid")]:
            return f"{stopped} are not running"
    return f"{violation_count} violations" if violation_count else None


run_case(run_load)
