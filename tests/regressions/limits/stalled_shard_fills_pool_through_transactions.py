"""L2, L7, R2: a router keeps 32 commands waiting for a stalled shard, so that the others still
serve.

All members of shard1 are paused. One PyMongo client, with the default pool of 100, has 200 threads
that need shard1 and one that reads shard0. The threads run `transaction` (the default), `snapshot`
reads, `watch`, or inserts on shard0 with a `global-index`. These are refused late or never, so they
hold the whole pool, and the reads of shard0 take seconds. --control makes plain inserts on shard1.
"""

import random
import signal
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError


def run_transaction(client):
    with client.start_session() as session, session.start_transaction():
        client.far.parcels.insert_one({}, session=session)


def read_snapshot(client):
    with client.start_session(snapshot=True) as session:
        client.far.parcels.find_one({"_id": 0}, session=session)


ACTIONS = {
    "transaction": run_transaction,
    "snapshot": read_snapshot,
    "watch": lambda client: client.far.parcels.watch().close(),
    "global-index": lambda client: client.near.indexed.insert_one({"reference": random.random()}),
    "plain": lambda client: client.far.parcels.insert_one({}),
}


def check_isolation():
    kind = next((name for name in ACTIONS if name in sys.argv), "transaction")
    action = ACTIONS["plain" if IS_CONTROL else kind]
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        for name, shard in [("near", "shard0"), ("far", "shard1")]:
            client.admin.command("enableSharding", name, primaryShard=shard)
            client[name].parcels.insert_one({"_id": 0})
        client.admin.command("shardCollection", "near.indexed", key={"_id": 1})
        client.near.indexed.create_index("reference", **{"global": True})
        durations = []

        def run_worker():
            while True:
                time.sleep(random.uniform(0.3, 0.7))
                try:
                    action(client)
                except PyMongoError:
                    pass

        def run_reader():
            while True:
                start_time = time.monotonic()
                client.near.parcels.find_one({"_id": 0})
                durations.append(time.monotonic() - start_time)
                time.sleep(0.02)

        for target in [run_reader] + 200 * [run_worker]:
            threading.Thread(target=target, daemon=True).start()

        def count_reads():
            initial_count = len(durations)
            time.sleep(6)
            return len(durations) - initial_count

        baseline_count = count_reads()
        for member in deployment.sets["shard1"]:
            member.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        read_count = count_reads()
        summary = f"{read_count} reads of shard0 in 6 s, and {baseline_count} before the pause"
        print(summary)
        return summary if read_count * 4 < baseline_count else None


run_case(check_isolation)
