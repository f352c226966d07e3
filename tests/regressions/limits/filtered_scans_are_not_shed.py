"""L1, E5: an overloaded shard serves at its capacity, and refuses reads with a filter with code
462.

Clients repeat a `find` with a filter that no index serves, and maxTimeMS=1000. With enough clients
for a queue of several seconds, none is refused: all share the shard's time, and time out with 262
("no reply") or 50. The baseline is 4 clients. --control uses 4 clients in both phases.
"""

from closed_loop import run_clients
from deployment import Deployment
from harness import IS_CONTROL, run_case

PHASE_DURATION_S = 10
COMMAND = {"find": "parcels", "filter": {"label": {"$regex": "absent"}}, "maxTimeMS": 1000}


def check_goodput():
    with Deployment(1, 1) as deployment:
        deployment.connect().app.parcels.insert_many(
            {"_id": key, "label": f"parcel {key} " * 10} for key in range(100_000)
        )
        port = deployment.routers[0].port
        baseline = run_clients(port, 4, PHASE_DURATION_S, COMMAND)
        assert baseline[0] >= 0.9 * baseline.total() > 0, baseline
        client_count = 4 if IS_CONTROL else min(1500, max(400, baseline[0]))
        codes = run_clients(port, client_count, PHASE_DURATION_S, COMMAND)
        if codes[0] * 5 < baseline[0]:
            return f"codes {dict(codes)} with {client_count} clients, and {dict(baseline)} with 4"


run_case(check_goodput)
