"""Large `w: 0` writes make a router hold far more than max_client_buffer_bytes.

The router has max_client_buffer_bytes=64MiB. 150 connections each send one replacement of 15 MB
with `w: 0`.
Expected (L11): the router's buffers stay near the limit.
Got: an eviction closes the connection and removes its charge, but a `w: 0` command goes on and
keeps its request. The router exceeds 1 GiB, where it is killed.
--control sends the same writes acknowledged.
"""

import socket
import time

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor, encode_message

MORE_TO_COME_FLAG = 2


def run_writes():
    with Cluster(shard_count=1, router_count=1, max_client_buffer_bytes="64MiB") as cluster:
        cluster.connect().freight.shipments.insert_one({"_id": 1})
        monitor = MemoryMonitor([cluster.get_node("router-0")], 1024 * MEBIBYTE)
        statement = {"q": {"_id": 1}, "u": {"label": "x" * 15_000_000}}
        command = {
            "update": "shipments",
            "updates": [statement],
            "writeConcern": {"w": int(IS_CONTROL)},
            "$db": "freight",
        }
        message = encode_message(command, 0 if IS_CONTROL else MORE_TO_COME_FLAG)
        connections = []
        for _ in range(150):
            try:
                connections.append(socket.create_connection(("127.0.0.1", BASE_PORT), timeout=30))
                connections[-1].sendall(message)
            except OSError:
                pass
        time.sleep(1)
        print(f"peak: {monitor.format_peaks(0)}")
        return (
            "the router exceeded 1 GiB with max_client_buffer_bytes=64MiB"
            if monitor.killed_names
            else None
        )


run_case(run_writes)
