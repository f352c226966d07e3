"""What the PyMongo workloads share: their clients, their threads and their history file."""

import json
import random
import threading
import time
import traceback

from pymongo import MongoClient
from pymongo.errors import PyMongoError

DATABASE = "features"
RETRY_TIMEOUT_S = 120


def get_time_us():
    """The monotonic clock, which all processes of the host share."""
    return time.monotonic_ns() // 1000


def connect_routers(addresses, **options):
    hosts = [f"{host}:{port}" for host, port in addresses]
    timeouts = {"socketTimeoutMS": 5000, "connectTimeoutMS": 2000, "serverSelectionTimeoutMS": 1000}
    return MongoClient(hosts, heartbeatFrequencyMS=500, **{**timeouts, **options})


def retry_operation(operation):
    """Repeats the idempotent `operation` until it raises no PyMongoError."""
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while True:
        try:
            return operation()
        except PyMongoError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def describe_error(error):
    return {"code": getattr(error, "code", None), "message": str(error)[:300]}


class Workload:
    """Subclasses append to `records`, and return their loops' bodies from list_steps()."""

    def __init__(self, addresses, seed):
        self.addresses, self.random, self.records = addresses, random.Random(seed), []
        self.client = connect_routers(addresses)
        self.router_clients = [connect_routers([address]) for address in addresses]

    def pick_database(self):
        """The driver retries through the same router, or through any if it knows all."""
        return self.random.choice([self.client, *self.router_clients])[DATABASE]

    def list_steps(self):
        """Returns pairs of a function and the mean pause between its calls, in seconds."""
        raise NotImplementedError

    def record_final_state(self):
        raise NotImplementedError

    def run_guarded(self, function, *arguments):
        try:
            function(*arguments)
        except Exception:
            self.records.append({"type": "exception", "text": traceback.format_exc()})

    def run_workload(self, stop_event, history_path):
        def run_loop(run_step, mean_pause_s):
            while not stop_event.is_set():
                run_step()
                time.sleep(self.random.uniform(0, 2 * mean_pause_s))

        threads = [
            threading.Thread(target=self.run_guarded, args=(run_loop, *step))
            for step in self.list_steps()
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.run_guarded(self.record_final_state)
        write_history(history_path, self.records)

    def move_range(self, namespace):
        """Moves a random range of `namespace` to another shard."""
        config = self.client.config
        try:
            collection = config.collections.find_one({"_id": namespace})
            chunk = self.random.choice(list(config.chunks.find({"uuid": collection["uuid"]})))
            shards = [shard["_id"] for shard in config.shards.find()]
            recipient = self.random.choice([name for name in shards if name != chunk["shard"]])
            self.client.admin.command(
                "moveRange", namespace, min=chunk["min"], max=chunk["max"], toShard=recipient
            )
            self.records.append({"type": "move", "namespace": namespace})
        except PyMongoError:
            self.records.append({"type": "failed_move", "namespace": namespace})


def write_history(path, records):
    with open(path, "w") as output:
        output.writelines(json.dumps(record) + "\n" for record in records)


def read_history(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def select_records(records, record_type):
    return [record for record in records if record["type"] == record_type]
