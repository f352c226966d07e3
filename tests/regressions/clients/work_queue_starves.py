"""Consumers that claim jobs with a sorted findAndModify must all make progress, as they do on
MongoDB.

Expected: no error, and each job claimed once. The control has one consumer.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect(maxPoolSize=200)
        client.admin.command("shardCollection", "tracking.jobs", key={"_id": "hashed"})
        jobs = client.tracking.jobs
        jobs.create_index([("state", 1), ("due", 1)])
        jobs.insert_many(
            ({"_id": key, "state": "ready", "due": key} for key in range(100_000)), ordered=False
        )
        deadline = time.monotonic() + 30

        def consume(_):
            claimed, errors, longest_s = [], [], 0
            while time.monotonic() < deadline:
                start = time.monotonic()
                try:
                    job = jobs.find_one_and_update(
                        {"state": "ready"}, {"$set": {"state": "taken"}}, sort=[("due", 1)]
                    )
                    claimed.append(job["_id"] if job else None)
                except PyMongoError as error:
                    errors.append(getattr(error, "code", None))
                longest_s = max(longest_s, time.monotonic() - start)
            return claimed, errors, longest_s

        consumer_count = 1 if IS_CONTROL else 200
        with ThreadPoolExecutor(consumer_count) as executor:
            results = list(executor.map(consume, range(consumer_count)))
        claimed = [key for result in results for key in result[0]]
        errors = Counter(code for result in results for code in result[1])
        summary = (
            f"claims={len(claimed)} distinct={len(set(claimed))} null={claimed.count(None)} "
            f"errors={dict(errors)} longest_s={max(r[2] for r in results):.1f}"
        )
        print(summary)
        return summary if errors or len(set(claimed)) != len(claimed) or None in claimed else None


run_case(case)
