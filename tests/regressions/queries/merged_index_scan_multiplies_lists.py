"""Q5, Q1, E5: the plan changes only the order of results, a plan combines the values of an index's
fields into at most 10,000 intervals (docs/limits.md), and code 262 means an unavailable shard.

Trigger: an $in on both fields of an index, and a sort by the second. The shard seeks every
combination of the two lists, without a check of its time. The control omits the sort.
"""

import random
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 100_000
DEPOTS = list(range(250))
LISTED_NUMBER_COUNT = 80_000
SORT = None if IS_CONTROL else [("number", 1)]
# The control takes less than a second.
MAX_TIME_MS = 30_000


def check_command(name, run_command, expected):
    start_time = time.monotonic()
    try:
        actual = run_command()
    except OperationFailure as error:
        return f"{name} failed with code {error.code} after {time.monotonic() - start_time:.0f} s"
    print(f"{name} took {time.monotonic() - start_time:.2f} s")
    return None if actual == expected else f"{name} has a wrong result"


def check_sorted_commands():
    generator = random.Random(1)
    numbers = generator.sample(range(10**6), DOCUMENT_COUNT)
    listed_numbers = generator.sample(range(10**6), LISTED_NUMBER_COUNT)
    absent_numbers = list(set(listed_numbers) - set(numbers))
    with Cluster(shard_count=1, router_count=1) as cluster:
        parcels = cluster.connect(retryReads=False, retryWrites=False).test.parcels
        parcels.insert_many(
            {"depot": generator.choice(DEPOTS), "number": number} for number in numbers
        )
        parcels.create_index([("depot", 1), ("number", 1)])

        def find_numbers():
            query = {"depot": {"$in": DEPOTS}, "number": {"$in": listed_numbers}}
            found = [
                parcel["number"]
                for parcel in parcels.find(query, sort=SORT, max_time_ms=MAX_TIME_MS)
            ]
            return found if SORT else sorted(found)

        def claim_parcel():
            query = {"depot": {"$in": DEPOTS}, "number": {"$in": absent_numbers}}
            return parcels.find_one_and_update(query, {"$set": {"is_claimed": True}}, sort=SORT)

        violations = [
            check_command("findAndModify", claim_parcel, None),
            check_command("find", find_numbers, sorted(set(numbers) & set(listed_numbers))),
        ]
    return "; ".join(filter(None, violations)) or None


run_case(check_sorted_commands)
