"""shardCollection and writes of documents above 256 KiB block each other until a timeout.

Four clients rewrite documents of 300 kB while their collection of 30 MB gets a shard key. A fifth
increments a small document of it, and a sixth rewrites a large document of another collection.

Expected: the command takes a few seconds, and no write waits longer than one round.
Got: the writes to both collections stop for seconds at a time, and the command times out.
--control uses documents of 200 kB, and as many bytes in total.
"""

import os
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError

DOCUMENT_BYTES = 200_000 if IS_CONTROL else 300_000
DOCUMENT_COUNT = 30_000_000 // DOCUMENT_BYTES
WRITER_COUNT = int(os.environ.get("WRITER_COUNT", "4"))
COMMAND_TIMEOUT_MS = int(os.environ.get("COMMAND_TIMEOUT_MS", "20000"))
MAX_WRITE_DURATION_S = 1.5


def run_writer(collection, identifiers, byte_count, is_stopped, durations):
    while not is_stopped.is_set():
        identifier = identifiers[len(durations) % len(identifiers)]
        text = "abcdefg"[len(durations) % 7] * byte_count
        start_time = time.monotonic()
        try:
            collection.update_one({"_id": identifier}, {"$set": {"text": text}})
        except PyMongoError as error:
            print(f"a write to {collection.name} failed: {str(error)[:120]}")
        durations.append(time.monotonic() - start_time)
        time.sleep(0.01)


def case():
    with Deployment(1, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        labels, other = client.test.labels, client.test.other
        labels.insert_many(
            {"_id": key, "k": key, "text": "x" * DOCUMENT_BYTES} for key in range(DOCUMENT_COUNT)
        )
        labels.insert_one({"_id": -1, "k": -1})
        other.insert_one({"_id": 0})
        writers = {
            f"large {index}": (labels, range(index, DOCUMENT_COUNT, WRITER_COUNT), DOCUMENT_BYTES)
            for index in range(WRITER_COUNT)
        }
        writers["small"] = (labels, [-1], 10)
        writers["other collection"] = (other, [0], DOCUMENT_BYTES)
        is_stopped, durations = threading.Event(), {name: [] for name in writers}
        threads = [
            threading.Thread(target=run_writer, args=(*arguments, is_stopped, durations[name]))
            for name, arguments in writers.items()
        ]
        for thread in threads:
            thread.start()
        time.sleep(0.5)
        start_time, outcome = time.monotonic(), "succeeded"
        try:
            client.admin.command(
                "shardCollection", "test.labels", key={"k": 1}, maxTimeMS=COMMAND_TIMEOUT_MS
            )
        except PyMongoError as error:
            outcome = f"failed with {getattr(error, 'code', None)}"
        outcome += f" after {time.monotonic() - start_time:.1f} s"
        is_stopped.set()
        for thread in threads:
            thread.join()
        slowest = {name: round(max(values), 2) for name, values in durations.items()}
        summary = f"shardCollection {outcome}; the slowest writes in seconds: {slowest}"
        print(summary)
        is_stalled = min(slowest.values()) > MAX_WRITE_DURATION_S
        return summary if is_stalled else None


run_case(case)
