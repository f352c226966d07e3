"""Writes, moves, re-keying, renames and drops while a proxy delivers requests between sets seconds
late, or loses their replies.

Usage: late_delivery_load.py SECONDS SEED. Needs root, unshare, ip and nft. Requests from routers to
the config service are not delayed.
"""

import asyncio
import collections
import itertools
import multiprocessing
import os
import random
import subprocess
import sys
import threading
import time

from bson import MinKey
from deployment import Deployment
from harness import run_case
from pymongo import UpdateMany, UpdateOne
from pymongo.errors import BulkWriteError, PyMongoError, WriteError

DURATION_S, SEED = float(sys.argv[1]), int(sys.argv[2])
WORKER_COUNT, KEY_COUNT, MAX_DELAY_S, PROXY_OFFSET = 6, 60, 4, 150
FAULT_RATE = float(os.environ.get("FAULT_RATE", "0.02"))
if os.environ.get("IS_IN_NAMESPACE") != "1":
    os.environ["IS_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def run_proxy(ports, rate, late_count):
    async def relay(client_reader, client_writer, port):
        try:
            server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return client_writer.close()
        is_cut = False

        async def copy_replies():
            try:
                while data := await server_reader.read(1 << 18):
                    if not is_cut:
                        client_writer.write(data)
            except OSError:
                pass
            client_writer.close()

        task = asyncio.create_task(copy_replies())
        try:
            while data := await client_reader.read(1 << 18):
                if len(data) > 60 and random.random() < rate.value:
                    is_cut = True
                    client_writer.transport.abort()
                    if random.random() < 0.75:
                        await asyncio.sleep(
                            random.choice([0.003, 0.03, 0.3, MAX_DELAY_S]) * random.random()
                        )
                        late_count.value += 1
                    server_writer.write(data)
                    await asyncio.sleep(1)
                    break
                server_writer.write(data)
        except OSError:
            pass
        task.cancel()
        server_writer.close()
        client_writer.close()

    async def serve():
        [
            await asyncio.start_server(
                lambda r, w, port=port: relay(r, w, port), "127.0.0.1", port + PROXY_OFFSET
            )
            for port in ports
        ]
        await asyncio.sleep(DURATION_S + 90)

    asyncio.run(serve())


def case():
    violations, counts = [], collections.Counter()
    deployment = Deployment(3, 2, uses_groups=True, balancer_enabled=False, ttl_interval_ms=100)
    members = [node for node in deployment.nodes.values() if node.role != "router"]
    rate, late_count = multiprocessing.Value("d", 0), multiprocessing.Value("i", 0)
    proxy = multiprocessing.Process(
        target=run_proxy, args=([node.port for node in members], rate, late_count), daemon=True
    )
    proxy.start()
    rules = "add table ip t\nadd chain ip t c { type nat hook output priority -100; }\n"
    for source in deployment.nodes.values():
        for target in members:
            if source.set_name != target.set_name and (source.role, target.role) != (
                "router",
                "config",
            ):
                rules += (
                    f"add rule ip t c meta skgid {source.port} tcp dport {target.port} redirect "
                    f"to :{target.port + PROXY_OFFSET}\n"
                )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    time.sleep(0.5)
    with deployment:
        client = deployment.connect()
        clients = [
            deployment.connect(index % 2, retryWrites=index < 2) for index in range(WORKER_COUNT)
        ]
        rate.value = FAULT_RATE
        identifiers, end_time, phases = itertools.count(1), time.time() + DURATION_S, []

        def run_worker(index, operations, presence, stop):
            rng = random.Random()
            collection = clients[index].t.c
            while not stop.is_set():
                identifier, key = next(identifiers), rng.randrange(KEY_COUNT)
                push, kind = {"$push": {"log": identifier}}, rng.randrange(9)

                def own(key):
                    return index * 1000 + key

                operation = {"id": identifier, "worker": index, "kind": kind, "outcome": "unknown"}
                try:
                    if kind == 0:
                        operation.update(keys=[key], n=1)
                        n = collection.update_one({"k": key, "_id": own(key)}, push).matched_count
                    elif kind == 1:
                        operation.update(keys=range(KEY_COUNT), n=1)
                        n = collection.update_one(
                            {"w": index, "k": {"$gte": key}}, push
                        ).matched_count
                    elif kind == 2:
                        operation.update(keys=range(key, KEY_COUNT), n=KEY_COUNT - key)
                        n = collection.update_many(
                            {"w": index, "k": {"$gte": key}}, push
                        ).matched_count
                    elif kind == 3:
                        operation.update(keys=[key], n=1)
                        n = int(
                            collection.find_one_and_update({"_id": own(key)}, push, {"_id": 1})
                            is not None
                        )
                    elif kind == 4:
                        keys = rng.sample(range(KEY_COUNT), 8)
                        operation.update(keys=keys, n=8)
                        n = collection.bulk_write(
                            [
                                rng.choice(
                                    [UpdateOne, UpdateOne, UpdateMany]
                                    if index >= 2
                                    else [UpdateOne]
                                )(rng.choice([{"_id": own(key)}, {"k": key, "w": index}]), push)
                                for key in keys
                            ],
                            ordered=rng.random() < 0.5,
                        ).matched_count
                    elif kind == 5:
                        operation.update(keys=range(KEY_COUNT), n=KEY_COUNT)
                        reply = clients[index].t.command(
                            "update",
                            "c",
                            updates=[{"q": {"w": index}, "u": push, "multi": True}],
                            maxTimeMS=rng.randint(1, 40),
                        )
                        n = reply["n"]
                        if reply.get("writeErrors"):
                            violations.append(reply)
                    else:
                        operation = None
                        name = f"x{identifier}"
                        presence[name] = None
                        documents = [
                            {"_id": f"{name}-{key}", "k": key, "x": name}
                            for key in rng.sample(range(KEY_COUNT), 4)
                        ]
                        collection.insert_many(documents, ordered=False)
                        n = (
                            collection.delete_many({"x": name}).deleted_count
                            if kind == 6
                            else sum(
                                collection.delete_one({"x": name}).deleted_count for _ in documents
                            )
                        )
                        if n != 4:
                            violations.append(f"deleted {n} of 4 in {name}")
                        if kind == 8:
                            collection.insert_many(documents)
                        presence[name] = 4 if kind == 8 else 0
                    if operation:
                        operation["outcome"] = "applied"
                        if n != operation["n"]:
                            violations.append(f"n={n} for {operation}")
                    counts["acknowledged"] += 1
                except PyMongoError as error:
                    counts[f"error_{getattr(error, 'code', type(error).__name__)}"] += 1
                    if isinstance(error, (WriteError, BulkWriteError)):
                        violations.append(f"{operation}: {str(error)[:300]}")
                    if (
                        operation
                        and index >= 2
                        and kind != 4
                        and error.has_error_label("NoWritesPerformed")
                    ):
                        operation["outcome"] = "not_applied"
                if operation:
                    operations.append(operation)

        def check_phase(name, operations, presence):
            documents = list(client.t[name].find())
            seen, known = (
                collections.defaultdict(list),
                {operation["id"]: operation for operation in operations},
            )
            if sum("w" in document for document in documents) != WORKER_COUNT * KEY_COUNT:
                violations.append(f"{name}: wrong document count")
            for document in documents:
                log = document.get("log", [])
                for identifier in log:
                    seen[identifier].append(document["k"])
                    if identifier not in known:
                        violations.append(f"{name}: foreign write {identifier}")
                applied = [
                    identifier
                    for identifier in log
                    if known.get(identifier, {}).get("outcome") == "applied"
                ]
                if applied != sorted(applied):
                    violations.append(f"{name}: reordered {document['_id']}")
            for operation in operations:
                keys = seen[operation["id"]]
                limit = 0 if operation["outcome"] == "not_applied" else operation["n"]
                if (
                    len(set(keys)) != len(keys)
                    or len(keys) > limit
                    or not set(keys) <= set(operation["keys"])
                    or (operation["outcome"] == "applied" and len(keys) != limit)
                ):
                    violations.append(f"{name}: {operation} wrote {keys}")
            present = collections.Counter(
                document["x"] for document in documents if "x" in document
            )
            violations.extend(
                f"{name}: {key} has {present[key]}, expected {count}"
                for key, count in presence.items()
                if count is not None and present[key] != count
            )
            violations.extend(f"{name}: foreign {key}" for key in present if key not in presence)

        rng = random.Random(SEED)
        while time.time() < end_time and not violations:
            operations, presence, stop = [], {}, threading.Event()
            rate.value = 0
            client.t.c.insert_many(
                {"_id": index * 1000 + key, "k": key, "w": index}
                for index in range(WORKER_COUNT)
                for key in range(KEY_COUNT)
            )
            threads = [
                threading.Thread(target=run_worker, args=(index, operations, presence, stop))
                for index in range(WORKER_COUNT)
            ]
            rate.value = FAULT_RATE
            for thread in threads:
                thread.start()
            time.sleep(rng.random() * 0.4)
            try:
                client.admin.command(
                    "shardCollection",
                    "t.c",
                    key=rng.choice([{"k": 1}, {"k": 1}, {"k": 1, "_id": 1}]),
                )
                is_compound = "_id" in client.config.collections.find_one({"_id": "t.c"})["key"]

                def make_bound(key):
                    return {"k": key, **({"_id": MinKey()} if is_compound else {})}

                phase_end = time.time() + rng.uniform(1, 5)
                while time.time() < phase_end:
                    choice = rng.random()
                    if choice < 0.8:
                        client.admin.command(
                            "moveRange",
                            "t.c",
                            min=make_bound(rng.randrange(0, KEY_COUNT, 10)),
                            toShard=f"shard{rng.randrange(3)}",
                            maxTimeMS=15000,
                        )
                        counts["move"] += 1
                    elif choice < 0.9:
                        client.t.c.create_index(rng.choice(["w", "x"]))
                    elif choice < 0.96:
                        client.t.c.drop_indexes()
                    else:
                        deployment.run(
                            "step-down",
                            rng.choice(["shard0", "shard1", "shard2", "config"]),
                            check=False,
                        )
                        counts["step_down"] += 1
            except PyMongoError as error:
                counts[f"admin_error_{getattr(error, 'code', 0)}"] += 1
            stop.set()
            for thread in threads:
                thread.join()
            counts["phase"] += 1
            if rng.random() < 0.7:
                client.t.c.rename(name := f"old{counts['phase']}")
                phases.append((name, operations, presence))
            else:
                check_phase("c", operations, presence)
                client.t.c.drop()
        rate.value = 0
        time.sleep(MAX_DELAY_S + 1)
        for phase in phases:
            check_phase(*phase)
        for node in deployment.nodes.values():
            if not node.is_running():
                violations.append(f"{node.name} exited: {node.read_log()[-1500:]}")
            for line in [line for line in node.read_log().splitlines() if '"error"' in line[:80]][
                :2
            ]:
                print(node.name, line[:300])
        print(dict(counts), "late deliveries:", late_count.value)
    proxy.kill()
    return violations[:5] or None


run_case(case)
