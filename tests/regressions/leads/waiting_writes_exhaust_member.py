"""Writes that wait on a member have no common memory limit.

Usage: waiting_writes_exhaust_member.py [--control]

Clients of 16 routers each insert a document of 2 MB at the same time. No router exceeds its own
limits. A member above LIMIT_MEBIBYTES is killed, as by a container's limit.

Expected (R15): every insert succeeds, and no member nears the limit (cache_bytes is 64 MiB).
Got: the primary passes it. --control sends the same inserts over 4 connections.
"""

import collections
import concurrent.futures

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor, send_command

ROUTER_COUNT = 16
INSERT_COUNT = 400
LIMIT_MEBIBYTES = 600


def case():
    with Cluster(shard_count=1, router_count=ROUTER_COUNT, request_timeout_ms=120000) as cluster:
        collection = cluster.connect().app.items
        collection.insert_one({"_id": -1})
        monitor = MemoryMonitor(cluster.wait_for_members("shard0"), LIMIT_MEBIBYTES * MEBIBYTE)
        padding = bytes(2_000_000)

        def insert_document(key):
            if monitor.killed_names:
                return "skipped"
            command = {"insert": "items", "documents": [{"_id": key, "padding": padding}]}
            try:
                reply = send_command(BASE_PORT + key % ROUTER_COUNT, {**command, "$db": "app"})
            except OSError as error:
                return repr(error)
            return "ok" if reply.get("n") == 1 else str(reply)[:300]

        with concurrent.futures.ThreadPoolExecutor(4 if IS_CONTROL else INSERT_COUNT) as pool:
            outcomes = collections.Counter(pool.map(insert_document, range(INSERT_COUNT)))
        print(dict(outcomes), monitor.format_peaks())
        if monitor.killed_names:
            return f"{monitor.killed_names} passed {LIMIT_MEBIBYTES} MiB"
        document_count = collection.count_documents({"_id": {"$gte": 0}})
        if outcomes["ok"] != INSERT_COUNT or document_count != INSERT_COUNT:
            return f"{outcomes['ok']} inserts succeeded, and {document_count} documents exist"


run_case(case)
