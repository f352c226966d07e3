"""T7, T12: an aggregation within every limit, whose one document takes longer than
request_timeout_ms on a healthy shard.

Two $unwind stages make 1,690,000 results of a document of 25 kB, and a $match tests each.
Expected: the count, or a refusal with a limit's code.
Got: code 262, which means "unavailable" and is retryable, after 10 s at every attempt.
--control sets request_timeout_ms to 100 s, and prints the duration. On a faster host, raise
TEXT_LENGTH.
"""

import os
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

ARRAY_LENGTH = 1300
TEXT_LENGTH = int(os.environ.get("TEXT_LENGTH", "8"))
TEXT = {"$concat": ["$text", {"$substrCP": [{"$toString": "$b"}, 0, 1]}]}
MISMATCH = {"$not": {"$regexMatch": {"input": TEXT, "regex": "^(a+)+$"}}}
PIPELINE = [
    {"$unwind": "$a"},
    {"$unwind": "$b"},
    {"$match": {"$expr": MISMATCH}},
    {"$count": "count"},
]


def case():
    with Cluster(1, 1, **({"request_timeout_ms": 100_000} if IS_CONTROL else {})) as cluster:
        collection = cluster.connect(retryReads=False).test.items
        collection.insert_one(
            {
                "a": list(range(ARRAY_LENGTH)),
                "b": list(range(ARRAY_LENGTH)),
                "text": "a" * TEXT_LENGTH,
            }
        )
        for _ in range(2):
            start_time = time.monotonic()
            try:
                result = list(collection.aggregate(PIPELINE))
            except OperationFailure as error:
                print(
                    f"after {time.monotonic() - start_time:.1f} s: {error.code} {str(error)[:160]}"
                )
                if error.code != 262:
                    return None
                continue
            print(f"after {time.monotonic() - start_time:.1f} s: {result}")
            return None if result == [{"count": ARRAY_LENGTH**2}] else f"the result is {result}"
        return "both attempts failed with 262"


run_case(case)
