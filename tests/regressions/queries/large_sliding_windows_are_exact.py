"""Q1: windows of many rows have exact results within the documented memory.

The windows span several blocks of states, and the range's lower bound skips whole blocks.
query_memory_bytes is 1 MiB, of which the partition takes about 400 kB.
"""

import bisect
import itertools

from harness import Cluster, run_case
from pymongo.errors import OperationFailure

ROW_COUNT = 9000
POSITIONS = [index + 1_000_000 * (index // 2500) for index in range(ROW_COUNT)]
VALUES = [index * 7919 % 1009 for index in range(ROW_COUNT)]
TOTALS = [0, *itertools.accumulate(VALUES)]
WINDOWS = [
    {"documents": [0, ROW_COUNT]},
    {"documents": [-3000, 10]},
    {"documents": [-1024, 1023]},
    {"range": [-500_000, 9_000_000]},
]


def compute_sum(window, index):
    if "range" in window:
        lower, upper = (POSITIONS[index] + offset for offset in window["range"])
        begin, end = bisect.bisect_left(POSITIONS, lower), bisect.bisect_right(POSITIONS, upper)
    else:
        lower, upper = window["documents"]
        begin, end = max(index + lower, 0), min(index + upper + 1, ROW_COUNT)
    return TOTALS[end] - TOTALS[begin]


def check_windows():
    with Cluster(shard_count=1, router_count=1, query_memory_bytes="1MiB") as cluster:
        rows = cluster.connect().test.rows
        rows.insert_many(
            {"_id": key, "value": value} for key, value in zip(POSITIONS, VALUES, strict=True)
        )
        outputs = {
            f"sum{number}": {"$sum": "$value", "window": window}
            for number, window in enumerate(WINDOWS)
        }
        stage = {"$setWindowFields": {"sortBy": {"_id": 1}, "output": outputs}}
        try:
            results = list(rows.aggregate([stage]))
        except OperationFailure as error:
            return f"code {error.code}: {error.details['errmsg']}"
    for name, window in zip(outputs, WINDOWS, strict=True):
        expected = [compute_sum(window, index) for index in range(ROW_COUNT)]
        if [result[name] for result in results] != expected:
            return f"the sums over {window} are wrong"


run_case(check_windows)
