"""Load and checker for change streams, the archiver and roll-forward.

Usage: stream_archive_load.py SEED DURATION_SECONDS [--no-faults] [--large] [--topology]

Writers send random writes while other threads move ranges, rename, drop and shard collections, and
kill and pause nodes. --topology also adds and removes shards, replaces and rebuilds members, and
lets documents expire. The checks:
- streams that resume at random, on any router and with any batch size, return the same events;
- each acknowledged write has one event, in the order of its causally consistent session;
- the target that a rename replaces has no drop event;
- replaying the events gives the final documents, byte for byte;
- `roll-forward --before T` gives the replay of the events before T, byte for byte, also from a
rolled-forward backup.
"""

import copy
import os
import random
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter

import bson
from archive_support import Archiver, read_backup_documents, remove_shard, roll_forward
from bson import Decimal128, Int64, ObjectId
from harness import BASE_PORT, Cluster, run_case, run_waybill
from pymongo.errors import OperationFailure, PyMongoError

SEED, DURATION_S = int(sys.argv[1]), float(sys.argv[2])
HAS_FAULTS = "--no-faults" not in sys.argv
HAS_LARGE_DOCUMENTS = "--large" in sys.argv
HAS_TOPOLOGY_CHANGES = "--topology" in sys.argv
shard_names = ["shard0", "shard1", "shard2"]
STABLE_NAMES = ["a.hashed", "a.ranged", "b.plain"]
CHANGING_NAMES = ["a.x", "a.y", "c.x", "c.z"]
SHARD_KEYS = [
    {"_id": 1},
    {"_id": "hashed"},
    {"k": 1},
    {"k": "hashed"},
    {"s.t": 1, "k": 1},
    {"k": 1, "_id": 1},
]
stop = threading.Event()
violations, counts = [], Counter()


def get_collection(client, name):
    database, _, collection = name.partition(".")
    return client[database][collection]


def generate_value(rng, depth=0):
    choice = rng.randrange(11 if depth < 3 else 8)
    if choice == 7:
        return "x" * rng.choice(
            [0, 20, 300, 3000]
            + ([70_000, 400_000, 1_500_000] if HAS_LARGE_DOCUMENTS and rng.random() < 0.1 else [])
        )
    if choice == 8:
        return [generate_value(rng, depth + 1) for _ in range(rng.randrange(5))]
    if choice >= 9:
        return {
            rng.choice(["p", "q", "r", "0", "1", "", "d.e"]): generate_value(rng, depth + 1)
            for _ in range(rng.randrange(4))
        }
    return [
        rng.randrange(5),
        Int64(rng.randrange(5)),
        rng.random(),
        None,
        True,
        ObjectId(),
        Decimal128("1.50"),
    ][choice]


def generate_path(rng):
    return ".".join(
        [rng.choice("fghij")]
        + [rng.choice(["p", "q", "r", "0", "1", "3"]) for _ in range(rng.choice([0, 0, 1, 1, 2]))]
    )


def generate_key(rng):
    index = rng.randrange(60)
    identifier = [index, f"id{index}", {"n": index}, index + 0.5][index % 4]
    key = {"_id": identifier, "k": index % 17, "s": {"t": f"t{index % 5}"}}
    if index % 11 == 0:
        del key["k"]
    return key, {"_id": identifier, "k": key.get("k"), "s.t": key["s"]["t"]}


def generate_update(rng, write_id):
    if rng.random() < 0.15:
        stage = rng.choice(
            [
                {"$set": {rng.choice("fghij"): {"$literal": generate_value(rng)}}},
                {"$unset": rng.choice("fghij")},
                {"$replaceWith": {"$mergeObjects": [{"_id": "$_id", "j": 1}, "$$ROOT"]}},
            ]
        )
        return [stage, {"$set": {"w": write_id}}]
    update = {"$set": {"w": write_id}}
    for _ in range(rng.randrange(1, 3)):
        operator, operand = rng.choice(
            [
                ("$set", generate_value(rng)),
                ("$set", generate_value(rng)),
                ("$unset", 1),
                ("$inc", 1),
                ("$pop", rng.choice([1, -1])),
                ("$push", generate_value(rng)),
                ("$push", {"$each": list(range(rng.choice([2, 300]))), "$slice": -700}),
                ("$push", {"$each": [1], "$position": 0}),
                ("$addToSet", rng.randrange(5)),
                ("$pull", rng.randrange(5)),
                ("$rename", rng.choice("fghij")),
                ("$currentDate", True),
            ]
        )
        update.setdefault(operator, {})[generate_path(rng)] = operand
    return update


def run_writer(cluster, writer_index, acknowledged):
    rng = random.Random(SEED * 100 + writer_index)
    clients = [cluster.connect(index, serverSelectionTimeoutMS=3000) for index in range(2)]
    sessions = [client.start_session(causal_consistency=True) for client in clients]
    for sequence in range(200_000):
        if stop.is_set():
            return
        index = rng.randrange(2)
        session, other = sessions[index], sessions[1 - index]
        if other.cluster_time:
            session.advance_cluster_time(other.cluster_time)
            session.advance_operation_time(other.operation_time)
        name = rng.choice(STABLE_NAMES + CHANGING_NAMES)
        collection = get_collection(clients[index], name)
        key, query = generate_key(rng)
        write_id = f"{writer_index}:{sequence}"
        document = {
            **key,
            "w": write_id,
            **{field: generate_value(rng) for field in rng.sample("fghij", 3)},
            "pad": "y" * 400,
        }
        choice, change_count = rng.random(), 0
        try:
            if choice < 0.2:
                collection.insert_one(document, session=session)
                change_count = 1
            elif choice < 0.65:
                change_count = collection.update_one(
                    query, generate_update(rng, write_id), session=session
                ).modified_count
            elif choice < 0.72:
                change_count = collection.update_one(
                    {"_id": key["_id"]}, generate_update(rng, write_id), session=session
                ).modified_count
            elif choice < 0.8:
                change_count = int(
                    collection.find_one_and_update(
                        query, generate_update(rng, write_id), session=session
                    )
                    is not None
                )
            elif choice < 0.88:
                collection.replace_one(query, document, upsert=True, session=session)
                change_count = 1
            elif choice < 0.92:
                change_count = collection.update_many(
                    {"s.t": key["s"]["t"]},
                    {"$set": {"w": write_id}, "$inc": {"m": 1}},
                    session=session,
                ).modified_count
            elif choice < 0.995:
                collection.delete_one(query, session=session)
            else:
                collection.delete_many({"s.t": key["s"]["t"]}, session=session)
            acknowledged[write_id] = change_count
        except PyMongoError as error:
            counts[f"write error {getattr(error, 'code', type(error).__name__)}"] += 1
        time.sleep(0.004)


def run_catalog_changes(cluster):
    rng = random.Random(SEED * 100 + 50)
    client = cluster.connect(0, serverSelectionTimeoutMS=3000)
    while not stop.wait(0.25):
        name, other = rng.sample(CHANGING_NAMES, 2)
        action = rng.choice(
            ["move"] * 8
            + ["shard"] * 3
            + ["rename"] * 2
            + ["drop", "index", "drop_index", "drop_database"]
        )
        try:
            if action == "move":
                name = rng.choice(STABLE_NAMES[:2] + CHANGING_NAMES)
                record = client.config.collections.find_one({"_id": name})
                if record is None:
                    continue
                _, query = generate_key(rng)
                point = {field: query[field] for field in record["key"]}
                if rng.random() < 0.3 and "hashed" not in record["key"].values():
                    client.admin.command("split", name, middle=point)
                else:
                    client.admin.command("moveChunk", name, find=point, to=rng.choice(shard_names))
            elif action == "shard":
                client.admin.command("shardCollection", name, key=rng.choice(SHARD_KEYS))
            elif action == "rename":
                client.admin.command("renameCollection", name, to=other, dropTarget=True)
            elif action == "drop":
                get_collection(client, name).drop()
            elif action == "index":
                get_collection(client, name).create_index(rng.choice("fghm"))
            elif action == "drop_index":
                get_collection(client, name).drop_index(rng.choice("fghm") + "_1")
            elif rng.random() < 0.4:
                client.drop_database("c")
            counts[action] += 1
        except PyMongoError:
            pass


def run_faults(cluster, archiver):
    rng = random.Random(SEED * 100 + 51)
    while not stop.wait(rng.uniform(0.5, 2)):
        fault = rng.choice(
            ["kill", "kill", "pause", "pause", "step_down", "router", "archiver", "kill_all"]
        )
        if HAS_TOPOLOGY_CHANGES:
            # A restarted router cannot read a removed shard.
            fault = rng.choice(
                [
                    "kill",
                    "pause",
                    "step_down",
                    "archiver",
                    "shard",
                    "shard",
                    "replace",
                    "replace",
                    "rebuild",
                ]
            )
        try:
            set_name = rng.choice(["config"] + shard_names)
            members = cluster.wait_for_members(set_name)
            if fault == "kill":
                cluster.kill_node(members[0])
                time.sleep(rng.random())
                cluster.start_node(members[0])
            elif fault == "kill_all":
                for member in members:
                    cluster.kill_node(member)
                cluster.run("start")
            elif fault == "pause":
                cluster.send_signal(members[0], signal.SIGSTOP)
                time.sleep(rng.uniform(0.2, 2))
                cluster.send_signal(members[0], signal.SIGCONT)
            elif fault == "step_down":
                cluster.run("step-down", set_name, check=False)
            elif fault == "replace":
                cluster.run("replace-member", rng.choice(members)["name"])
            elif fault == "rebuild":
                cluster.kill_node(members[0])
                shutil.rmtree(members[0]["data_directory"])
                cluster.start_node(members[0])
            elif fault == "shard":
                client = cluster.connect()
                if len(shard_names) > 2:
                    remove_shard(client, shard_names.pop(rng.randrange(len(shard_names))))
                elif counts["shard added"] < 3:
                    cluster.run("add-shard")
                    counts["shard added"] += 1
                    shard_names[:] = [shard["_id"] for shard in client.config.shards.find()]
            elif fault == "router":
                router = cluster.get_node(f"router-{rng.randrange(2)}")
                cluster.kill_node(router)
                cluster.start_node(router)
            else:
                archiver.stop()
                time.sleep(rng.random())
                archiver.start()
            counts[fault] += 1
        except Exception as error:
            print("fault failed:", fault, error)


def run_consumer(cluster, consumer_index, token, events, options, database_name=None):
    rng = random.Random(SEED * 100 + 60 + consumer_index)
    clients = [cluster.connect(index, serverSelectionTimeoutMS=3000) for index in range(2)]
    deadline = time.monotonic() + DURATION_S + 150
    while time.monotonic() < deadline:
        try:
            target = (
                rng.choice(clients) if database_name is None else rng.choice(clients)[database_name]
            )
            with target.watch(
                start_after=token,
                batch_size=rng.choice([None, 1, 7, 100]),
                max_await_time_ms=rng.choice([20, 300]),
                **options,
            ) as stream:
                for _ in range(10**9 if consumer_index == 0 else rng.choice([1, 5, 300, 2000])):
                    event = stream.try_next()
                    token = stream.resume_token
                    if event is not None:
                        events.append(event)
                        if event.get("ns", {}).get("coll") == "end":
                            return
                    if not stream.alive or time.monotonic() > deadline:
                        break
            counts["resume"] += 1
        except PyMongoError as error:
            code = getattr(error, "code", type(error).__name__)
            counts[f"stream error {code}"] += 1
            if isinstance(error, OperationFailure) and code not in (262, 91, 462):
                violations.append(f"consumer {consumer_index}: {error}")
                return
    violations.append(f"consumer {consumer_index} did not reach the last event")


def apply_description(document, description):
    def find_parent(path):
        *parents, last = path.split(".")
        container = document
        for part in parents:
            container = container[int(part)] if isinstance(container, list) else container[part]
        return container, last

    for path in description["removedFields"]:
        container, last = find_parent(path)
        del container[last]
    for path, value in description["updatedFields"].items():
        container, last = find_parent(path)
        if isinstance(container, list) and int(last) == len(container):
            container.append(copy.deepcopy(value))
        else:
            container[int(last) if isinstance(container, list) else last] = copy.deepcopy(value)


def format_name(namespace):
    return f"{namespace['db']}.{namespace.get('coll')}"


def apply_event(state, event):
    kind, name = event["operationType"], format_name(event["ns"])
    if kind == "drop":
        state.pop(name, None)
    elif kind == "rename":
        # As in MongoDB, a target that dropTarget drops has no drop event.
        state[format_name(event["to"])] = state.pop(name, {})
    elif kind == "dropDatabase":
        assert not any(
            documents
            for other, documents in state.items()
            if other.startswith(event["ns"]["db"] + ".")
        ), "dropDatabase precedes a drop"
    else:
        documents, key = state.setdefault(name, {}), repr(event["documentKey"]["_id"])
        assert (key in documents) == (kind != "insert"), (
            f"{kind} of a document whose presence is {key in documents}"
        )
        if kind == "delete":
            del documents[key]
        elif kind == "update":
            apply_description(documents[key], event["updateDescription"])
        else:
            documents[key] = copy.deepcopy(event["fullDocument"])


def summarize_collections(collections):
    return sorted(sorted(map(bson.encode, documents)) for documents in collections if documents)


def read_rolled_collections(directory):
    prefixes = {name.split("-")[0] for name in os.listdir(directory) if ".bson" in name}
    return [read_backup_documents(directory, f"{prefix}-*") for prefix in prefixes]


def check_writes(events, acknowledged):
    event_counts, last_sequences = Counter(), {}
    for event in events:
        source = (
            event.get("updateDescription", {}).get("updatedFields")
            or event.get("fullDocument")
            or {}
        )
        if (write_id := source.get("w")) is None:
            continue
        event_counts[write_id] += 1
        writer, sequence = map(int, write_id.split(":"))
        if write_id in acknowledged:
            if sequence < last_sequences.get(writer, -1):
                violations.append(
                    f"write {write_id} follows {last_sequences[writer]} of its session"
                )
            last_sequences[writer] = sequence
    for write_id, change_count in acknowledged.items():
        if event_counts[write_id] != change_count:
            violations.append(
                f"write {write_id} changed {change_count} documents, and has "
                f"{event_counts[write_id]} events"
            )


def check_renames(events):
    drops = {
        (format_name(event["ns"]), event["clusterTime"])
        for event in events
        if event["operationType"] == "drop"
    }
    for event in events:
        if event["operationType"] != "rename":
            continue
        if (format_name(event["to"]), event["clusterTime"]) in drops:
            violations.append(f"the target of a rename has a drop event at its time: {event}")


def case():
    rng = random.Random(SEED)
    with (
        Cluster(
            shard_count=3,
            router_count=2,
            **({"ttl_interval_ms": 500} if HAS_TOPOLOGY_CHANGES else {}),
        ) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        client = cluster.connect()
        with client.watch() as stream:
            token = stream.resume_token
        client.admin.command("shardCollection", "a.hashed", key={"k": "hashed"})
        client.admin.command("shardCollection", "a.ranged", key={"s.t": 1, "k": 1})
        if HAS_TOPOLOGY_CHANGES:
            for name in STABLE_NAMES:
                get_collection(client, name).create_index("f", expireAfterSeconds=0)
        acknowledged, sequences = {}, [[], [], [], []]
        threads = [
            threading.Thread(target=run_writer, args=(cluster, index, acknowledged))
            for index in range(4)
        ]
        threads.append(threading.Thread(target=run_catalog_changes, args=(cluster,)))
        if HAS_FAULTS:
            threads.append(threading.Thread(target=run_faults, args=(cluster, archiver)))
        consumers = [
            threading.Thread(
                target=run_consumer,
                args=(cluster, index, token, sequences[index], *arguments),
                daemon=True,
            )
            for index, arguments in enumerate(
                [
                    ({},),
                    ({"pipeline": [{"$set": {"z": 1}}, {"$unset": "z"}]},),
                    ({"full_document": "updateLookup"},),
                    ({}, "a"),
                ]
            )
        ]
        for thread in threads + consumers:
            thread.start()
        backups, end_time = [], time.monotonic() + DURATION_S
        for index in range(3):
            time.sleep(DURATION_S / 8)
            directory = os.path.join(cluster.root, f"backup{index}")
            if (
                run_waybill(
                    "backup", "--directory", cluster.directory, "--output", directory, check=False
                ).returncode
                == 0
            ):
                backups.append(directory)
        time.sleep(max(0, end_time - time.monotonic()))
        stop.set()
        for thread in threads:
            thread.join()
        time.sleep(3)
        client.a.end.insert_one({"_id": 0})
        for thread in consumers:
            thread.join()
        archiver.wait_for_present()
        events = sequences[0]
        for index in (1, 2, 3):
            expected = [
                event
                for event in events
                if index != 3 or "a" in (event["ns"]["db"], event.get("to", {}).get("db"))
            ]
            if [event["_id"] for event in expected] != [event["_id"] for event in sequences[index]]:
                violations.append(
                    f"consumer {index} has {len(sequences[index])} events, expected {len(expected)}"
                )
        check_writes(events, acknowledged)
        check_renames(events)

        cuts = []
        for directory in backups:
            listing = run_waybill(
                "roll-forward", "--input", directory, "--archive", archiver.archive_directory
            ).stdout
            backup_time = bson.Timestamp(
                *map(int, re.search(r"backup is of .*\((\d+):(\d+)\)", listing).groups())
            )
            later = [
                index for index, event in enumerate(events) if event["clusterTime"] > backup_time
            ]
            catalog = [
                index + offset
                for index in later[:-2]
                if events[index]["operationType"] in ("drop", "rename")
                for offset in (0, 1)
            ]
            cuts += [
                (events[index]["clusterTime"], directory)
                for index in rng.sample(later, min(8, len(later)))
                + rng.sample(catalog, min(8, len(catalog)))
            ]
        cuts.sort()
        state, previous_directory = {}, None
        for event in events:
            while cuts and cuts[0][0] <= event["clusterTime"]:
                cut_time, directory = cuts.pop(0)
                base = (
                    previous_directory if previous_directory and rng.random() < 0.4 else directory
                )
                output = os.path.join(cluster.root, f"rolled{len(cuts)}")
                result = roll_forward(
                    base,
                    archiver.archive_directory,
                    output,
                    "--before",
                    f"{cut_time.time}:{cut_time.inc}",
                )
                counts["roll_forward"] += 1
                if result.returncode != 0:
                    violations.append(f"roll-forward of {base} to {cut_time}: {result.stderr}")
                    continue
                if summarize_collections(read_rolled_collections(output)) != summarize_collections(
                    documents.values() for documents in state.values()
                ):
                    violations.append(
                        f"roll-forward of {base} to {cut_time} differs from the replay: "
                        f"{result.stdout}, "
                        f"{sorted(map(len, read_rolled_collections(output)))} and "
                        f"{ {name: len(documents) for name, documents in state.items()} }"
                    )
                if previous_directory:
                    shutil.rmtree(previous_directory)
                previous_directory = output
            try:
                apply_event(state, event)
            except Exception as error:
                violations.append(f"cannot replay {str(event)[:400]}: {error!r}")
        for name in STABLE_NAMES + CHANGING_NAMES:
            if summarize_collections(
                [list(get_collection(client, name).find())]
            ) != summarize_collections([state.get(name, {}).values()]):
                violations.append(f"the replay of {name} differs from its documents")
        print(
            f"events={len(events)} acknowledged={len(acknowledged)} backups={len(backups)}",
            dict(counts),
        )
        print(
            "archiver's log:",
            Counter(line.split(":")[0] for line in archiver.read_log().splitlines()),
        )
        for violation in violations[:15]:
            print(violation)
        return f"{len(violations)} violations" if violations else None


run_case(case)
