"""T7, E4, T12: all members of shard1 are killed. Five commands without maxTimeMS then need that
shard.

Expected: each replies, with 262 after request_timeout_ms (10 s) without progress, or otherwise.
Got: some have no reply after OBSERVATION_S (default 45).
--control leaves shard1 running.
"""

import os
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "45"))


def case():
    with Cluster(3, 1, balancer_enabled="false") as cluster:
        client = cluster.connect(retryWrites=False)
        admin, database = client.admin, client.test
        admin.command("enableSharding", "test", primaryShard="shard0")
        names = ("donor", "recipient", "dropped", "renamed", "indexed")
        for name in names:
            admin.command("shardCollection", f"test.{name}", key={"_id": 1})
            admin.command("moveRange", f"test.{name}", min={"_id": 50}, toShard="shard1")
            database[name].insert_many({"_id": key} for key in range(100))
        if not IS_CONTROL:
            for member in cluster.wait_for_members("shard1"):
                cluster.kill_node(member)

        commands = {
            "moveRange from shard1": lambda: admin.command(
                "moveRange", "test.donor", min={"_id": 50}, toShard="shard2"
            ),
            "moveRange to shard1": lambda: admin.command(
                "moveRange", "test.recipient", min={"_id": 10}, max={"_id": 50}, toShard="shard1"
            ),
            "drop": database.dropped.drop,
            "renameCollection": lambda: database.renamed.rename("target"),
            "createIndexes": lambda: database.indexed.create_index("depot"),
        }
        start_time = time.monotonic()

        def run_command(name):
            try:
                commands[name]()
                outcome = "ok"
            except PyMongoError as error:
                outcome = f"{getattr(error, 'code', None)} {str(error)[:120]}"
            if time.monotonic() - start_time < OBSERVATION_S:
                print(f"{name}: after {time.monotonic() - start_time:.1f} s: {outcome}")

        threads = {
            name: threading.Thread(target=run_command, args=(name,), daemon=True)
            for name in commands
        }
        for thread in threads.values():
            thread.start()
        for thread in threads.values():
            thread.join(max(0, start_time + OBSERVATION_S - time.monotonic()))
        waiting_names = [name for name, thread in threads.items() if thread.is_alive()]
        for name in ("donor", "recipient", "indexed", "renamed"):
            try:
                database.command(
                    "update",
                    name,
                    updates=[{"q": {"_id": 20}, "u": {"$set": {"a": 1}}}],
                    maxTimeMS=1000,
                )
            except PyMongoError as error:
                print(f"a write to shard0's range of test.{name} fails: {str(error)[:120]}")
        if waiting_names:
            return f"no reply after {OBSERVATION_S} s: {waiting_names}"


run_case(case)
