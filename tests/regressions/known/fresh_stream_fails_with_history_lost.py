"""S1, S8: watch() without a start position, while shard0 takes large writes under a log window of
32 MiB.

The idle shard1 is paused for 1.5 s while the stream opens.
Expected: the stream opens, because it asks for no history.
Got: code 286, which drivers do not resume.
--control uses the default log window. --no-pause opens streams for 20 s without any fault.
LOG_WINDOW changes the window.
"""

import os
import signal
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_BYTES = 8 << 20
IS_PAUSED = "--no-pause" not in sys.argv


def case():
    settings = {} if IS_CONTROL else {"log_window_bytes": os.environ.get("LOG_WINDOW", "32MiB")}
    with Cluster(2, 1, balancer_enabled="false", **settings) as cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        database = client.test
        database.watched.insert_one({})
        database.large.insert_many(
            {"_id": key, "a": os.urandom(DOCUMENT_BYTES // 2), "b": os.urandom(DOCUMENT_BYTES // 2)}
            for key in range(8)
        )
        is_stopped = threading.Event()

        def rewrite_documents():
            for _ in range(12 if IS_PAUSED else 100):
                if not is_stopped.is_set():
                    database.large.update_many({}, [{"$set": {"a": "$b", "b": "$a"}}])

        idle_members = cluster.wait_for_members("shard1") if IS_PAUSED else []

        def signal_members(number):
            return [cluster.send_signal(member, number) for member in idle_members]

        writer = threading.Thread(target=rewrite_documents, daemon=True)
        writer.start()
        attempt_count = failure_count = 0
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline and not failure_count and writer.is_alive():
            attempt_count += 1
            signal_members(signal.SIGSTOP)
            timer = threading.Timer(1.5 if IS_PAUSED else 0, signal_members, [signal.SIGCONT])
            timer.start()
            try:
                database.watched.watch().close()
            except OperationFailure as error:
                if error.code != 286:
                    raise
                failure_count += 1
            finally:
                timer.join()
        is_stopped.set()
        writer.join()
        print(f"attempt_count={attempt_count}")
        if failure_count:
            return f"fresh stream number {attempt_count} failed with 286"


run_case(case)
