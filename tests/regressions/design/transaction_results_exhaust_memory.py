"""D12, L10: findAndModify in transactions bypasses the shard's budget for large results.

400 clients each start a transaction with a findAndModify of their own document of 100 kB, whose
projection has 10 MB. Their router is then paused for 5 s. cache_bytes is 64 MiB. A member above 1
GiB is killed, as by a container's limit.

--control sends the same commands outside transactions, with the same pause.
"""

import signal
import socket
import time
import uuid

import bson
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor, encode_message, receive_reply

COMMAND_COUNT = 400


def make_command(key):
    command = {
        "findAndModify": "items",
        "query": {"_id": key},
        "update": {"$inc": {"count": 1}},
        "fields": {"text": {"$concat": ["$text"] * 100}},
        "lsid": {"id": bson.Binary(uuid.uuid4().bytes, 4)},
    }
    if not IS_CONTROL:
        command.update(txnNumber=bson.Int64(1), startTransaction=True, autocommit=False)
    return {**command, "$db": "app"}


def case():
    with Cluster(shard_count=1, router_count=1, log_window_bytes="64MiB") as cluster:
        items = cluster.connect().app.items
        items.insert_many({"_id": key, "text": "x" * 100_000} for key in range(COMMAND_COUNT))
        members = [node for node in cluster.list_nodes() if node["name"].startswith("shard")]
        router = cluster.get_node("router-0")
        connections = [
            socket.create_connection(("127.0.0.1", BASE_PORT), timeout=30)
            for _ in range(COMMAND_COUNT)
        ]
        for connection in connections:
            connection.sendall(encode_message({"ping": 1, "$db": "app"}))
            receive_reply(connection)
        messages = [encode_message(make_command(key)) for key in range(COMMAND_COUNT)]
        monitor = MemoryMonitor(members, 1024 * MEBIBYTE)
        for connection, message in zip(connections, messages, strict=False):
            connection.sendall(message)
        time.sleep(0.2)
        cluster.send_signal(router, signal.SIGSTOP)
        try:
            time.sleep(5)
        finally:
            for connection in connections:
                connection.close()
            cluster.send_signal(router, signal.SIGCONT)
        print("peaks:", monitor.format_peaks(min_bytes=0))
        if monitor.killed_names:
            return f"{monitor.killed_names} exceeded 1 GiB"


run_case(case)
