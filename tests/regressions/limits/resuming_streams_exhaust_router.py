"""L12: a router's running queries, cursors and client buffers stay within their limits.

800 change streams with a `$match` resume at once, 20 MB behind, on 12 shards, as after a router's
restart. Each fetches 512 KiB from every shard, and nothing charges that while its command runs. The
three limits are lowered to 128 MiB each, and the router is killed at 2 GiB, as a container's limit
would do.
--control resumes 8 streams at a time.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from overload import Connection

STREAM_COUNT = 800
LIMITS = ["max_running_query_bytes", "max_cursor_bytes", "max_client_buffer_bytes"]


def check_memory():
    settings = {"log_window_bytes": "32MiB", **dict.fromkeys(LIMITS, "128MiB")}
    with Deployment(12, 1, balancer_enabled=False, **settings) as deployment:
        client, router = deployment.connect(), deployment.routers[0]
        client.admin.command("shardCollection", "app.parcels", key={"_id": "hashed"})
        start = client.app.command("insert", "parcels", documents=[{}])["operationTime"]
        parcels = [{"_id": key, "label": bytes(2000)} for key in range(10_000)]
        client.app.parcels.insert_many(parcels, ordered=False)
        monitor = MemoryMonitor([{"name": router.name, "pid": router.process.pid}], 2048 * MEBIBYTE)
        pipeline = [
            {"$changeStream": {"startAtOperationTime": start}},
            {"$match": {"documentKey._id": 9999}},
        ]
        command = {"aggregate": "parcels", "pipeline": pipeline, "cursor": {}}

        connections = [Connection(router.port) for _ in range(STREAM_COUNT)]

        def open_stream(connection):
            try:
                return connection.run_command(command).get("code", 0)
            except Exception:
                return "closed"

        with ThreadPoolExecutor(8 if IS_CONTROL else STREAM_COUNT) as executor:
            codes = collections.Counter(executor.map(open_stream, connections))
        print(f"replies by code: {dict(codes)}; {monitor.format_peaks(0)}")
        return "the router exceeded 2 GiB" if monitor.killed_names else None


run_case(check_memory)
