"""Load and checker: exactly-once writes and exact scans under overlapping administration commands
and faults.

Usage: administration_load.py SEED EPOCH_COUNT EPOCH_SECONDS [--no-faults] [--no-renames]
[--no-topology]

Each epoch fills one collection, which is then sharded, split, merged, moved, indexed and renamed
among three names while shards are removed and added and nodes are killed, paused and asked to step
down. Every write pushes its identifier into the documents that it matches. Exit status 1 means that
the history violates a promise.
"""

import collections
import itertools
import random
import signal
import sys
import threading
import time
import uuid

from bson import Binary, Int64, MaxKey, MinKey
from harness import Cluster, run_case
from pymongo import errors

SEED, EPOCH_COUNT, EPOCH_SECONDS = (int(argument) for argument in sys.argv[1:4])
DOCUMENT_COUNT, GROUP_COUNT, ROUTER_COUNT = 1500, 30, 3
NAMES = ["d1.a", "d1.b", "d2.c"]
SHARD_KEYS = [
    {"k": 1},
    {"k": "hashed"},
    {"k": 1, "_id": 1},
    {"_id": 1},
    {"_id": "hashed"},
    {"k": 1, "g": "hashed"},
]
violations, statistics = [], collections.Counter()


def report_violation(text):
    violations.append(text)
    print(f"{time.strftime('%X')} VIOLATION {text}"[:700], flush=True)


class Epoch:
    def __init__(self, cluster, clients, seed):
        self.cluster, self.clients, self.random = cluster, clients, random.Random(seed)
        self.name, self.rename_count = NAMES[0], 0
        self.shard_key = self.random.choice(SHARD_KEYS)
        self.is_stopped = threading.Event()
        self.operation_ids, self.operations = itertools.count(1), {}

    def run_command(self, generator, name, build_command, client=None):
        database, collection = name.split(".")
        return (client or generator.choice(self.clients))[database].command(
            build_command(collection)
        )

    def run_admin(self, generator, command, database="admin"):
        kind = next(iter(command))
        start_time = time.monotonic()
        try:
            reply = generator.choice(self.clients)[database].command(command)
            statistics[f"{kind} ok"] += 1
            return reply
        except errors.OperationFailure as error:
            statistics[f"{kind} {error.code}"] += 1
        except errors.PyMongoError:
            statistics[f"{kind} network"] += 1
        finally:
            if time.monotonic() - start_time > 45:
                report_violation(f"{command} took {time.monotonic() - start_time:.0f} s")
        return None

    def run_writer(self, generator):
        sessions = [client.start_session() for client in self.clients]
        session_id = {"id": Binary(uuid.uuid4().bytes, 4)}
        for session in sessions:
            _ = session.session_id  # Materializes the server session.
            session._server_session.session_id = session_id
        for transaction_number in itertools.count(1):
            if self.is_stopped.is_set():
                return
            kind = generator.choice(
                [
                    "keyed",
                    "shard_key",
                    "keyless",
                    "batch",
                    "batch",
                    "find_and_modify",
                    "multi",
                    "multi_all",
                ]
            )
            if kind == "multi_all" and generator.random() < 0.9:
                continue
            statements = []
            for _ in range(generator.randint(2, 12) if kind == "batch" else 1):
                operation_id, index = next(self.operation_ids), generator.randrange(DOCUMENT_COUNT)
                filters = {
                    "keyed": {"_id": index, "k": index // 3, "g": index % GROUP_COUNT},
                    "shard_key": {"k": index // 3, "u": index},
                    "keyless": generator.choice([{"u": index}, {"_id": index}]),
                }
                targets, query = (
                    [index],
                    filters.get(kind) or generator.choice(list(filters.values())),
                )
                if kind == "multi":
                    targets = list(range(index % GROUP_COUNT, DOCUMENT_COUNT, GROUP_COUNT))
                    query = generator.choice(
                        [{"g": index % GROUP_COUNT}, {"_id": {"$in": targets}}]
                    )
                if kind == "multi_all":
                    targets = list(range(DOCUMENT_COUNT))
                    query = generator.choice(
                        [{}, {"k": {"$in": list(range(5000))}}, {"_id": {"$in": list(range(5000))}}]
                    )
                statements.append((operation_id, targets, query))
            self.send_write(generator, sessions, transaction_number, kind, statements)

    def send_write(self, generator, sessions, transaction_number, kind, statements):
        name, rename_count = self.name, self.rename_count
        database, collection = name.split(".")
        is_multi = kind.startswith("multi")
        updates = [
            {"q": query, "u": {"$push": {"log": key}}, "multi": is_multi}
            for key, _, query in statements
        ]
        command = {"update": collection, "updates": updates, "ordered": generator.random() < 0.5}
        if kind == "find_and_modify":
            command = {
                "findAndModify": collection,
                "query": updates[0]["q"],
                "update": updates[0]["u"],
                "fields": {"u": 1},
            }
        if not is_multi:
            command["txnNumber"] = Int64(transaction_number)
        counts, may_be_applied, trace = [], False, []
        for _attempt in range(1 if is_multi else 6):
            router_index = generator.randrange(ROUTER_COUNT)
            limit = {"maxTimeMS": generator.choice([2, 5, 30])} if generator.random() < 0.1 else {}
            try:
                reply = self.clients[router_index][database].command(
                    {**command, **limit}, session=sessions[router_index]
                )
                if reply.get("writeErrors"):
                    report_violation(f"unexpected writeErrors {reply['writeErrors']}")
                counts.append(
                    reply["lastErrorObject"]["n"] if kind == "find_and_modify" else reply["n"]
                )
                trace.append(counts[-1])
                may_be_applied = True
                if generator.random() < 0.75:
                    break
                time.sleep(generator.choice([0, 0.05, 0.4]))
            except errors.OperationFailure as error:
                statistics[f"write {error.code}"] += 1
                trace.append(
                    (error.code, error.details.get("errorLabels"), error.details["errmsg"][:90])
                )
                may_be_applied |= not error.has_error_label("NoWritesPerformed")
                if (
                    error.code == 175
                    and rename_count == self.rename_count
                    and rename_count % 2 == 0
                ):
                    report_violation(f"175 without a rename or a new shard key: {kind} {trace}")
                if error.code not in (50, 91, 175, 262, 462):
                    report_violation(f"unexpected error {error.details}")
            except errors.PyMongoError:
                trace.append("network")
                may_be_applied = True
        statistics[f"write {kind}"] += 1
        if len(set(counts)) > 1 and rename_count == self.rename_count and rename_count % 2 == 0:
            report_violation(f"retries of {kind} returned {trace}")
        expected_count = sum(len(targets) for _, targets, _ in statements)
        if (
            counts
            and counts[0] != expected_count
            and rename_count == self.rename_count
            and rename_count % 2 == 0
        ):
            report_violation(f"{kind} matched {counts[0]} of {expected_count} documents")
        self.operations[statements[0][0]] = (kind, statements, counts, may_be_applied, trace)

    def run_reader(self, generator):
        while not self.is_stopped.is_set():
            name, rename_count = self.name, self.rename_count
            database, collection_name = name.split(".")
            collection = generator.choice(self.clients)[database][collection_name]
            group, kind = (
                generator.randrange(GROUP_COUNT),
                generator.choice(["scan", "sort", "group", "count", "aggregate", "distinct", "in"]),
            )
            expected = list(range(DOCUMENT_COUNT))
            try:
                if kind == "count":
                    found = list(range(collection.estimated_document_count()))
                elif kind == "distinct":
                    found = sorted(collection.distinct("u"))
                elif kind == "aggregate":
                    rows = collection.aggregate([{"$group": {"_id": "$g", "all": {"$push": "$u"}}}])
                    found = sorted(value for row in rows for value in row["all"])
                else:
                    query = {
                        "group": {"g": {"$gte": group}},
                        "in": {"k": {"$in": list(range(4000))}},
                    }.get(kind, {})
                    expected = [
                        index
                        for index in expected
                        if kind != "group" or index % GROUP_COUNT >= group
                    ]
                    cursor = collection.find(
                        query, {"u": 1}, batch_size=generator.choice([7, 100, 400])
                    )
                    direction = generator.choice([1, -1])
                    if kind == "sort":
                        cursor.sort(
                            [
                                (field, direction)
                                for field in generator.choice([["u"], ["_id"], ["k", "_id"]])
                            ]
                        )
                    found = []
                    for document in cursor:
                        found.append(document["u"])
                        if generator.random() < 0.004:
                            time.sleep(0.05)
                    found = found[::direction] if kind == "sort" else sorted(found)
                statistics[f"read {kind}"] += 1
                is_stable = rename_count == self.rename_count and rename_count % 2 == 0
                if found != expected and (found or is_stable):
                    report_violation(
                        f"{kind} on {name} returned {len(found)} of {len(expected)} "
                        f"documents, {len(set(found))} distinct"
                    )
            except errors.OperationFailure as error:
                statistics[f"read {error.code}"] += 1
                is_stable = rename_count == self.rename_count and rename_count % 2 == 0
                if error.code not in (43, 91, 175, 262, 462) or (
                    error.code == 175 and is_stable and "index" not in str(error)
                ):
                    report_violation(f"read {kind} failed: {error.details}")
            except errors.PyMongoError:
                statistics["read network"] += 1

    def make_bound(self, generator):
        limits = {"k": DOCUMENT_COUNT // 3, "_id": DOCUMENT_COUNT}
        return {
            field: Int64(generator.randrange(-(2**63), 2**63))
            if kind == "hashed"
            else generator.randrange(limits[field])
            for field, kind in self.shard_key.items()
        }

    def run_mover(self, generator):
        while not self.is_stopped.wait(generator.random() * 0.2):
            action, shard = generator.random(), f"shard{generator.randrange(3)}"
            if action < 0.25:
                self.run_admin(
                    generator,
                    {
                        "split": self.name,
                        "middles": [
                            self.make_bound(generator) for _ in range(generator.choice([1, 1, 30]))
                        ],
                    },
                )
            elif action < 0.6:
                self.run_admin(
                    generator,
                    {"moveRange": self.name, "min": self.make_bound(generator), "toShard": shard},
                )
            else:
                try:
                    config = generator.choice(self.clients).config
                    record = config.collections.find_one({"_id": self.name})
                    chunks = list(config.chunks.find({"uuid": record["uuid"]})) if record else []
                except errors.PyMongoError:
                    continue
                runs = [
                    list(run) for _, run in itertools.groupby(chunks, lambda chunk: chunk["shard"])
                ]
                run = (
                    generator.choice(runs)
                    if runs
                    else [{"min": {"_id": MinKey()}, "max": {"_id": MaxKey()}}]
                )
                bounds = [run[0]["min"], run[-1]["max"]]
                self.run_admin(
                    generator,
                    {"mergeChunks": self.name, "bounds": bounds}
                    if action < 0.7
                    else {"moveChunk": self.name, "bounds": bounds, "to": shard},
                )

    def run_indexer(self, generator):
        while not self.is_stopped.wait(generator.random() * 2):
            key, options = generator.choice(
                [
                    ({"u": 1}, {}),
                    ({"g": 1}, {}),
                    ({"k": 1, "u": 1}, {"unique": True}),
                    ({"k": 1, "z": 1}, {"unique": True}),
                ]
            )
            name = "_".join(key)
            # createIndexes would create the collection under a name that it no longer has.
            with self.rename_lock:
                database, collection = self.name.split(".")
                command = {
                    "createIndexes": collection,
                    "indexes": [{"key": key, "name": name, **options}],
                }
                self.run_admin(
                    generator,
                    command
                    if generator.random() < 0.6
                    else {"dropIndexes": collection, "index": name},
                    database,
                )

    def run_renamer(self, generator):
        is_sharded = False
        while not self.is_stopped.wait(generator.random() * 3):
            if not is_sharded and generator.random() < 0.6:
                self.rename_count += 1
                while not self.run_admin(
                    generator, {"shardCollection": self.name, "key": self.shard_key}
                ):
                    time.sleep(0.2)
                is_sharded = True
                self.rename_count += 1
            elif "--no-renames" not in sys.argv:
                target = generator.choice([name for name in NAMES if name != self.name])
                with self.rename_lock:
                    self.rename_count += 1
                    while not self.run_admin(
                        generator, {"renameCollection": self.name, "to": target}
                    ) and not self.has_collection(target):
                        time.sleep(0.2)
                    self.name = target
                    self.rename_count += 1

    def has_collection(self, name):
        try:
            return (
                name.split(".")[1]
                in random.choice(self.clients)[name.split(".")[0]].list_collection_names()
            )
        except errors.PyMongoError:
            return False

    def run_topology(self, generator):
        while not self.is_stopped.wait(generator.random() * 8):
            shard = generator.choice(
                (self.run_admin(generator, {"listShards": 1}) or {"shards": [None]})["shards"]
            )
            if shard is None:
                continue
            deadline = time.monotonic() + 120
            while True:
                self.run_admin(generator, {"removeShard": shard["_id"]})
                reply = self.run_admin(generator, {"listShards": 1})
                if reply and shard["_id"] not in [entry["_id"] for entry in reply["shards"]]:
                    break
                if time.monotonic() > deadline:
                    report_violation(f"removeShard of {shard['_id']} did not complete in 120 s")
                    return
                time.sleep(0.3)
            time.sleep(generator.random() * 3)
            while not self.run_admin(generator, {"addShard": shard["host"]}):
                time.sleep(0.3)

    def run_faults(self, generator):
        while not self.is_stopped.wait(generator.random() * 1.5):
            nodes = [node for node in self.cluster.list_nodes() if node.get("pid")]
            primaries = [node for node in nodes if node["state"] == "primary"]
            node = generator.choice(primaries if primaries and generator.random() < 0.7 else nodes)
            statistics["faults"] += 1
            if generator.random() < 0.5:
                self.cluster.kill_node(node)
                time.sleep(generator.random())
                self.cluster.start_node(node)
            else:
                self.cluster.send_signal(node, signal.SIGSTOP)
                time.sleep(generator.choice([0.3, 1, 2.5]))
                self.cluster.send_signal(node, signal.SIGCONT)

    def run(self):
        self.rename_lock = threading.Lock()
        client = self.clients[0]
        for database in ("d1", "d2"):
            client.drop_database(database)
        client.d1.a.insert_many(
            {
                "_id": index,
                "k": index // 3,
                "g": index % GROUP_COUNT,
                "u": index,
                "log": [],
                "pad": "x" * (300_000 if index % 211 == 0 else 600),
            }
            for index in range(DOCUMENT_COUNT)
        )
        workers = (
            [self.run_writer] * 6
            + [self.run_reader] * 2
            + [self.run_mover] * 2
            + [self.run_indexer, self.run_renamer]
        )
        workers += [self.run_faults] * ("--no-faults" not in sys.argv) + [self.run_topology] * (
            "--no-topology" not in sys.argv
        )
        threads = [
            threading.Thread(
                target=worker, args=(random.Random(self.random.random()),), daemon=True
            )
            for worker in workers
        ]
        for thread in threads:
            thread.start()
        time.sleep(EPOCH_SECONDS)
        self.is_stopped.set()
        deadline = time.monotonic() + 150
        for thread in threads:
            thread.join(max(0, deadline - time.monotonic()))
            if thread.is_alive():
                report_violation(f"{thread.name} did not end")
        self.check_history()

    def check_history(self):
        database, collection_name = self.name.split(".")
        collection = self.clients[1][database][collection_name]
        documents = list(collection.find({}, {"pad": 0}))
        if sorted(document["_id"] for document in documents) != list(range(DOCUMENT_COUNT)):
            report_violation(f"the final scan returned {len(documents)} documents")
        for index in collection.list_indexes():
            if (
                count := len(list(collection.find({}, {"_id": 1}).hint(index["name"])))
            ) != DOCUMENT_COUNT:
                report_violation(f"index {index['name']} has {count} documents")
        applications = collections.defaultdict(list)
        for document in documents:
            for operation_id in document["log"]:
                applications[operation_id].append(document["_id"])
        for kind, statements, counts, may_be_applied, trace in self.operations.values():
            applied_count = sum(len(applications[key]) for key, _, _ in statements)
            if any(
                len(set(applications[key])) != len(applications[key]) for key, _, _ in statements
            ):
                report_violation(f"{kind} was applied twice: {trace}")
            elif counts and applied_count != counts[-1]:
                report_violation(
                    f"{kind} was applied {applied_count} times, but the replies were {trace}"
                )
            elif applied_count and not may_be_applied:
                report_violation(f"{kind} was applied despite NoWritesPerformed: {trace}")
        for node in self.cluster.list_nodes():
            if not node.get("pid"):
                report_violation(f"{node['name']} is not running")
        print(
            (
                f"{time.strftime('%X')} epoch with key {self.shard_key}: {len(self.operations)} "
                "writes checked"
            ),
            flush=True,
        )


def run_load():
    settings = {
        "max_range_bytes": "256KiB",
        "balancer_min_size_difference_bytes": "64KiB",
        "balancer_merge_delay_ms": 3000,
        "log_window_bytes": "64MiB",
    }
    with Cluster(3, ROUTER_COUNT, **settings) as cluster:
        clients = [
            cluster.connect(
                index, retryWrites=False, retryReads=False, serverSelectionTimeoutMS=5000
            )
            for index in range(ROUTER_COUNT)
        ]
        for epoch_index in range(EPOCH_COUNT):
            Epoch(cluster, clients, SEED * 1000 + epoch_index).run()
        print(dict(sorted(statistics.items())))
        for node in cluster.list_nodes():
            with open(node["log_file"], errors="replace") as log:
                for line in [line for line in log if '"level":"error"' in line or "fatal" in line][
                    :3
                ]:
                    report_violation(f"{node['name']} logged {line}")
    return f"{len(violations)} violations" if violations else None


run_case(run_load)
