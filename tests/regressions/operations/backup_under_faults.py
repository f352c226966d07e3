"""Load script and checker: backups and restores under writes, moves, renames, index builds, kills
and pauses.

Each writer inserts numbered documents in one causal session and increments a counter. A backup must
hold each document once, every write acknowledged before it began, and a prefix of each session. The
last backup is then restored under other names while members are killed, and compared. Usage:
backup_under_faults.py SEED DURATION_S
"""

import collections
import os
import random
import shutil
import signal
import sys
import threading
import time

from archive_support import read_backup_documents
from harness import Cluster, run_case, run_waybill
from pymongo.errors import DuplicateKeyError, PyMongoError

SEED, DURATION_S = int(sys.argv[1]), int(sys.argv[2])
SHARD_COUNT, WRITER_COUNT, RENAMED_COUNT = 3, 4, 500
NAMES = ["ranged", "hashed", "plain"]


def case():
    generator = random.Random(SEED)
    counts = collections.Counter()
    with Cluster(
        shard_count=SHARD_COUNT,
        router_count=2,
        max_range_bytes="1MiB",
        log_window_bytes="4MiB",
        maintenance_bytes_per_second="16MiB",
    ) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "app.ranged", key={"key": 1})
        client.admin.command("shardCollection", "app.hashed", key={"key": "hashed"})
        client.admin.command("shardCollection", "app.renamed0", key={"_id": "hashed"})
        client.app.renamed0.insert_many(
            [{"_id": index, "is_renamed": True} for index in range(RENAMED_COUNT)]
        )
        acknowledged = [0] * WRITER_COUNT
        stop_load, stop_faults = threading.Event(), threading.Event()

        def write_documents(writer):
            own_client, own_generator = (
                cluster.connect(writer % 2),
                random.Random(SEED * 100 + writer),
            )
            with own_client.start_session() as session:
                for number in range(1, 200_000):
                    name = own_generator.choice(NAMES)
                    document = {
                        "_id": f"{writer}-{number}",
                        "key": own_generator.randrange(10_000),
                        "writer": writer,
                        "number": number,
                        "padding": "x" * 600,
                    }
                    while not stop_load.is_set():
                        try:
                            own_client.app[name].insert_one(document, session=session)
                            break
                        except DuplicateKeyError:
                            break
                        except PyMongoError:
                            time.sleep(0.05)
                    else:
                        return
                    acknowledged[writer] = number

        def change_catalog():
            own_client = cluster.connect()
            while not stop_load.wait(0.1):
                action = generator.choice(["move"] * 6 + ["rename", "index"])
                try:
                    if action == "move":
                        low = generator.randrange(9_500)
                        own_client.admin.command(
                            "moveRange",
                            "app.ranged",
                            min={"key": low},
                            max={"key": low + 300},
                            toShard=f"shard{generator.randrange(SHARD_COUNT)}",
                        )
                    elif action == "rename":
                        name = next(
                            name
                            for name in own_client.app.list_collection_names()
                            if "renamed" in name
                        )
                        own_client.app[name].rename(f"renamed{int(name[7:]) + 1}")
                    elif "writer_1" in own_client.app.hashed.index_information():
                        own_client.app.hashed.drop_index("writer_1")
                    else:
                        own_client.app.hashed.create_index("writer")
                    counts[action] += 1
                except (PyMongoError, StopIteration):
                    pass

        def inject_faults():
            while not stop_faults.wait(generator.uniform(0.5, 2)):
                nodes = [node for node in cluster.list_nodes() if node["role"] != "router"]
                node = generator.choice(
                    [node for node in nodes if node["state"] == "primary"] + nodes
                )
                if any(other["state"] not in ("primary", "follower") for other in nodes):
                    continue
                action = generator.choice(["kill", "pause", "empty"])
                if action == "pause":
                    cluster.send_signal(node, signal.SIGSTOP)
                    time.sleep(generator.uniform(0.3, 3))
                    cluster.send_signal(node, signal.SIGCONT)
                else:
                    cluster.kill_node(node)
                    if action == "empty":
                        shutil.rmtree(node["data_directory"])
                    time.sleep(generator.uniform(0, 1.5))
                    cluster.start_node(node)
                counts[action] += 1

        def check_backup(documents, minimums):
            if sorted(document["_id"] for document in documents if "is_renamed" in document) != [
                *range(RENAMED_COUNT)
            ]:
                return "the renamed collection is not held exactly once"
            for writer, minimum in enumerate(minimums):
                numbers = sorted(
                    document["number"] for document in documents if document.get("writer") == writer
                )
                if numbers != [*range(1, len(numbers) + 1)] or len(numbers) < minimum:
                    return (
                        f"writer={writer} has count={len(numbers)} last={numbers[-1:]} "
                        f"acknowledged={minimum}"
                    )

        load_threads = [
            threading.Thread(target=write_documents, args=[writer])
            for writer in range(WRITER_COUNT)
        ]
        load_threads.append(threading.Thread(target=change_catalog))
        fault_thread = threading.Thread(target=inject_faults)
        for thread in [*load_threads, fault_thread]:
            thread.start()
        try:
            last_directory, deadline = None, time.monotonic() + DURATION_S
            while time.monotonic() < deadline:
                minimums, directory = (
                    list(acknowledged),
                    os.path.join(cluster.root, f"backup-{time.time_ns()}"),
                )
                result = run_waybill(
                    "backup", "--directory", cluster.directory, "--output", directory, check=False
                )
                counts[f"backup_status_{result.returncode}"] += 1
                if result.returncode != 0:
                    print(result.stderr.strip().rpartition("\n")[2])
                    continue
                if violation := check_backup(read_backup_documents(directory), minimums):
                    return violation
                if last_directory:
                    shutil.rmtree(last_directory)
                last_directory = directory
            stop_load.set()
            expected = sorted(
                (
                    document
                    for document in read_backup_documents(last_directory)
                    if "writer" in document
                ),
                key=lambda document: document["_id"],
            )
            for round_index in range(4):
                restored = []
                for name in NAMES:
                    result = run_waybill(
                        "restore",
                        "--directory",
                        cluster.directory,
                        "--input",
                        last_directory,
                        "--collection",
                        f"app.{name}",
                        "--as",
                        f"copy{round_index}.{name}",
                        check=False,
                    )
                    counts[f"restore_status_{result.returncode}"] += 1
                    if result.returncode != 0:
                        return f"restore failed: {result.stderr[-300:]}"
                    restored += client[f"copy{round_index}"][name].find()
                if sorted(restored, key=lambda document: document["_id"]) != expected:
                    return f"restored {len(restored)} documents, expected {len(expected)}"
        finally:
            stop_load.set()
            stop_faults.set()
            for thread in [*load_threads, fault_thread]:
                thread.join()
            print(dict(counts), acknowledged)


run_case(case)
