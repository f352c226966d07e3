"""Consumers of a work queue fail with code 262 if each uses its own router.

All shards serve, and thousands of jobs are ready. Expected (B7, E4): no error. The control sends
the same consumers through one router. The default is 40 routers and request_timeout_ms=2000;
--default-timeout uses 100 routers and the default of 10 s, and can take a minute.
"""

import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

HAS_DEFAULT_TIMEOUT = "--default-timeout" in sys.argv
CONSUMER_COUNT = 100 if HAS_DEFAULT_TIMEOUT else 40
DURATION_S = 45 if HAS_DEFAULT_TIMEOUT else 15
SETTINGS = {} if HAS_DEFAULT_TIMEOUT else {"request_timeout_ms": 2000}


def case():
    router_count = 1 if IS_CONTROL else CONSUMER_COUNT
    with Cluster(shard_count=2, router_count=router_count, **SETTINGS) as cluster:
        client = cluster.connect()
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "tracking.jobs", key={"_id": "hashed"})
        client.tracking.jobs.create_index([("state", 1), ("due", 1)])
        client.tracking.jobs.insert_many(
            ({"_id": key, "state": "ready", "due": key} for key in range(30_000)), ordered=False
        )
        deadline = time.monotonic() + DURATION_S
        has_starved = threading.Event()

        def consume_jobs(consumer_index):
            outcomes = Counter()
            with cluster.connect(consumer_index % router_count, retryWrites=False) as consumer:
                while time.monotonic() < deadline and not has_starved.is_set():
                    try:
                        consumer.tracking.jobs.find_one_and_update(
                            {"state": "ready"}, {"$set": {"state": "taken"}}, sort=[("due", 1)]
                        )
                        outcomes["claims"] += 1
                    except OperationFailure as error:
                        outcomes[error.code] += 1
                        if error.code == 262 and "document" in error.details["errmsg"]:
                            has_starved.set()
            return outcomes

        with ThreadPoolExecutor(CONSUMER_COUNT) as executor:
            outcomes = sum(executor.map(consume_jobs, range(CONSUMER_COUNT)), Counter())
        print(dict(outcomes))
        return f"consumers starved: {dict(outcomes)}" if has_starved.is_set() else None


run_case(case)
