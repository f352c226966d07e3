"""D12: a member's memory stays within 322 MiB at a cache_bytes of 64 MiB. Known as H7, without a
test.

800 clients each sort 100,000 documents of 150 bytes without an index. The primary builds all of
their batches at once. It is killed at 768 MiB, as a container's limit would do.
--control has 4 clients.
"""

from closed_loop import run_clients
from deployment import Deployment
from harness import IS_CONTROL, run_case
from node_monitor import MEBIBYTE, MemoryMonitor

COMMAND = {"find": "parcels", "sort": {"label": 1}, "batchSize": 1, "singleBatch": True}


def check_memory():
    with Deployment(1, 1) as deployment:
        deployment.connect().app.parcels.insert_many(
            {"_id": key, "label": f"parcel {key} " * 10} for key in range(100_000)
        )
        members = deployment.sets["shard0"]
        nodes = [{"name": member.name, "pid": member.process.pid} for member in members]
        monitor = MemoryMonitor(nodes, 768 * MEBIBYTE)
        run_clients(deployment.routers[0].port, 4 if IS_CONTROL else 800, 8, COMMAND)
        print(monitor.format_peaks(0))
        if monitor.killed_names:
            return f"{monitor.killed_names} exceeded 768 MiB"


run_case(check_memory)
