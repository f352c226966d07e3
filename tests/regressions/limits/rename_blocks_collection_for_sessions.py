"""Q12, E1, E5: `$out` replaces a collection atomically, and its readers are served meanwhile.

600,000 sessions, fewer than one router admits, have each written once to a collection. `$out` then
replaces it with one document. Between the drop and the rename, the marks of all those sessions are
copied through the config service, and every request for the name waits. The baseline is the same
`$out` before those writes. --control makes the writes in 300 sessions.
"""

import multiprocessing
import os
import socket
import threading
import time

import bson
from deployment import Deployment
from harness import IS_CONTROL, run_case
from node_monitor import encode_message, receive_reply

WRITE_COUNT, PROCESS_COUNT, CONNECTION_COUNT = 600_000, 3, 100


def run_writes(port):
    connections = [socket.create_connection(("127.0.0.1", port)) for _ in range(CONNECTION_COUNT)]
    sessions = [os.urandom(16) for _ in connections]
    for number in range(1, WRITE_COUNT // PROCESS_COUNT // CONNECTION_COUNT + 1):
        for connection, session in zip(connections, sessions, strict=False):
            command = {
                "insert": "summary",
                "documents": [{}],
                "lsid": {"id": bson.Binary(session if IS_CONTROL else os.urandom(16), 4)},
                "txnNumber": bson.Int64(number),
                "$db": "app",
            }
            connection.sendall(encode_message(command))
        for connection in connections:
            receive_reply(connection)


def measure_longest_read(deployment):
    """Returns the longest read of the target during a `$out`, and the reads' error codes."""
    database = deployment.connect(retryReads=False).app
    stopped, durations, codes = threading.Event(), [0], set()

    def run_reader():
        while not stopped.wait(0.01):
            start_time = time.monotonic()
            reply = database.command("find", "summary", filter={"_id": 0}, check=False)
            durations.append(time.monotonic() - start_time)
            codes.add(reply.get("code"))

    reader = threading.Thread(target=run_reader)
    reader.start()
    database.source.aggregate([{"$out": "summary"}])
    stopped.set()
    reader.join()
    print(f"longest read: {max(durations):.2f} s; codes: {codes - {None}}", flush=True)
    return max(durations), codes - {None}


def check_availability():
    with Deployment(1, 1) as deployment:
        with deployment.connect() as client:
            client.app.source.insert_one({"_id": 0})
            client.app.summary.insert_one({"_id": 0})
        baseline_s, _ = measure_longest_read(deployment)
        with multiprocessing.get_context("fork").Pool(PROCESS_COUNT) as pool:
            pool.map(run_writes, [deployment.routers[0].port] * PROCESS_COUNT)
        duration_s, codes = measure_longest_read(deployment)
        if codes or duration_s > max(3, 20 * baseline_s):
            return f"a read waited {duration_s:.1f} s, codes {codes}; before, {baseline_s:.2f} s"


run_case(check_availability)
