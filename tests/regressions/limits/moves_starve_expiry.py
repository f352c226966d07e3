"""T2: expired documents are deleted every ttl_interval_ms, except in a collection with lost ranges.

100,000 documents have expired in a range that stays on shard0. An empty range of the same
collection moves twice a second. Each move cancels the running pass, which then waits a whole
interval. The baseline is the same collection without moves. --control omits the moves.
"""

import datetime
import itertools
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

DOCUMENT_COUNT = 100_000
INTERVAL_S = 15


def measure_expiry(client, name, has_moves, timeout_s):
    """Returns the time from the first deletion to the last or to the timeout, and what remains."""
    collection = client.app[name]
    client.admin.command("shardCollection", collection.full_name, key={"_id": 1})
    client.admin.command("split", collection.full_name, middle={"_id": 0})
    collection.create_index("created", expireAfterSeconds=2**31 - 1)
    created = datetime.datetime(2020, 1, 1)
    collection.insert_many({"_id": key, "created": created} for key in range(DOCUMENT_COUNT))
    index = {"keyPattern": {"created": 1}, "expireAfterSeconds": 0}
    client.app.command("collMod", name, index=index)
    wait_until(lambda: collection.estimated_document_count() < DOCUMENT_COUNT, "the first deletion")
    start_time = time.monotonic()
    for shard in itertools.cycle(["shard1", "shard0"]):
        if has_moves:
            client.admin.command("moveChunk", collection.full_name, find={"_id": -1}, to=shard)
        time.sleep(0.5)
        remaining_count = collection.estimated_document_count()
        duration_s = time.monotonic() - start_time
        if remaining_count == 0 or duration_s > timeout_s:
            print(f"{name}: {remaining_count} documents remain after {duration_s:.1f} s")
            return duration_s, remaining_count


def check_expiry():
    with Deployment(2, 1, balancer_enabled=False, ttl_interval_ms=INTERVAL_S * 1000) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        baseline_s, remaining_count = measure_expiry(client, "baseline", False, 20)
        assert remaining_count == 0, "the baseline's documents did not expire"
        timeout_s = 2 * INTERVAL_S + 3 * baseline_s
        _, remaining_count = measure_expiry(client, "parcels", not IS_CONTROL, timeout_s)
        if remaining_count:
            return (
                f"{remaining_count} of {DOCUMENT_COUNT} expired documents remain after "
                f"{timeout_s:.0f} s; without moves, one pass deleted all in {baseline_s:.1f} s"
            )


run_case(check_expiry)
