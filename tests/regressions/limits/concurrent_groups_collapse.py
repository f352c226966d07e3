"""L9, L12, Q14: a router refuses its excess of queries, and serves the others.

Each client repeats a `$group` of about 60 MiB, which is within query_memory_bytes. With 80 clients
all start, grow together to max_running_query_bytes (1 GiB), and each is refused when it next grows,
however far it has come. Its retry takes the freed memory, so almost none finishes. The baseline is
4 clients. --control uses 4 clients in both phases.
"""

from closed_loop import run_clients
from deployment import Deployment
from harness import IS_CONTROL, run_case

PHASE_DURATION_S = 30
PIPELINE = [{"$group": {"_id": "$label", "count": {"$sum": 1}}}, {"$count": "count"}]
COMMAND = {"aggregate": "parcels", "pipeline": PIPELINE, "cursor": {}}


def check_goodput():
    with Deployment(1, 1) as deployment:
        deployment.connect().app.parcels.insert_many(
            {"_id": key, "label": f"{key:0500}"} for key in range(50_000)
        )
        port = deployment.routers[0].port
        baseline = run_clients(port, 4, PHASE_DURATION_S, COMMAND)
        assert set(baseline) == {0} and baseline[0] >= 20, baseline
        codes = run_clients(port, 4 if IS_CONTROL else 80, PHASE_DURATION_S, COMMAND)
        if codes[0] * 5 < baseline[0]:
            return f"replies by code: {dict(codes)} with 80 clients, and {dict(baseline)} with 4"


run_case(check_goodput)
