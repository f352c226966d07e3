"""Plain TCP connections to a member's port, without any certificate, make the member exit.

The primary of a shard has a limit of 1,024 open files. A peer keeps 2,500 silent connections to its
`listen` port while a user inserts 150 MB.
Expected (A2, R13): the member refuses or closes the surplus connections, as a router does, and
keeps running.
Got: it accepts until no descriptor is left, fails to open its next log segment, and exits with
`fatal_error`.
--control keeps 200 connections.
"""

import collections
import os
import resource
import socket
import threading
import time
import tomllib

from harness import IS_CONTROL, is_running, run_case
from secure_cluster import SecureCluster


def keep_connections(port, should_stop):
    connections = collections.deque()
    deadline = time.monotonic() + 90
    while not should_stop.is_set() and time.monotonic() < deadline:
        try:
            connections.append(socket.create_connection(("127.0.0.1", port), timeout=1))
        except OSError:
            time.sleep(0.1)
        if len(connections) > (200 if IS_CONTROL else 2500):
            connections.popleft().close()
            time.sleep(0.02)


def run_inserts():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.log_in_as_root().freight.shipments
        collection.insert_one({})
        primary = cluster.wait_for_members("shard0")[0]
        with open(f"{cluster.directory}/cluster.toml", "rb") as layout:
            port = next(
                node["port"]
                for node in tomllib.load(layout)["nodes"]
                if node["name"] == primary["name"]
            )
        resource.prlimit(primary["pid"], resource.RLIMIT_NOFILE, (1024, 1024))
        should_stop = threading.Event()
        threading.Thread(target=keep_connections, args=(port, should_stop), daemon=True).start()
        time.sleep(2)
        for _ in range(150):
            collection.insert_one({"label": os.urandom(1_000_000)})
        should_stop.set()
        if not is_running(primary["pid"]):
            with open(f"{cluster.directory}/logs/{primary['name']}.log") as log:
                return f"{primary['name']} exited: {log.readlines()[-1].strip()}"


run_case(run_inserts)
