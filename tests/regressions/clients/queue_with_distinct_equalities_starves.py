"""Consumers of one work queue fail with code 262 if their filters' equalities differ (B7, E4).

Each job lists the depots that may take it, and each consumer claims the earliest job of its depot
with {state: "ready", depots: DEPOT}. Every job lists every depot, so all consumers contend.

Expected: no error, because all shards serve and thousands of jobs are ready.
--control writes the same filter as {depots: {$eq: DEPOT}}, whose value the queue's identifier
omits. The default is request_timeout_ms=2000; --default-timeout uses the default of 10 s.
"""

import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

HAS_DEFAULT_TIMEOUT = "--default-timeout" in sys.argv
CONSUMER_COUNT = int(os.environ.get("CONSUMER_COUNT", "200" if HAS_DEFAULT_TIMEOUT else "100"))
DURATION_S = 25 if HAS_DEFAULT_TIMEOUT else 8
SETTINGS = {} if HAS_DEFAULT_TIMEOUT else {"request_timeout_ms": 2000}


def case():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false", **SETTINGS) as cluster:
        client = cluster.connect(maxPoolSize=CONSUMER_COUNT, retryWrites=False)
        client.admin.command("shardCollection", "tracking.jobs", key={"_id": "hashed"})
        jobs = client.tracking.jobs
        jobs.create_index([("state", 1), ("due", 1)])
        depots = list(range(CONSUMER_COUNT))
        jobs.insert_many(
            ({"_id": key, "state": "ready", "due": key, "depots": depots} for key in range(30_000)),
            ordered=False,
        )
        deadline = time.monotonic() + DURATION_S

        def consume_jobs(depot):
            outcomes, longest_s = Counter(), 0
            query = {"state": "ready", "depots": {"$eq": depot} if IS_CONTROL else depot}
            while (start_time := time.monotonic()) < deadline:
                try:
                    jobs.find_one_and_update(
                        query, {"$set": {"state": "taken"}}, {"_id": 1}, sort=[("due", 1)]
                    )
                    outcomes["claims"] += 1
                except OperationFailure as error:
                    outcomes[error.code] += 1
                longest_s = max(longest_s, time.monotonic() - start_time)
            return outcomes, longest_s

        with ThreadPoolExecutor(CONSUMER_COUNT) as executor:
            results = list(executor.map(consume_jobs, depots))
        outcomes = sum((counts for counts, _ in results), Counter())
        summary = f"{dict(outcomes)}; the longest claim took {max(s for _, s in results):.1f} s"
        print(summary)
        return f"consumers starved: {summary}" if outcomes[262] else None


run_case(case)
