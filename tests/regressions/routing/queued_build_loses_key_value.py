"""Q1, Q6: a failed unique build loses keyPattern and keyValue if another createIndexes is queued.

--control runs the builds in sequence.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import DuplicateKeyError

FIELDS = [f"field{index}" for index in range(12)]


def case():
    with Cluster(1, 1) as cluster, ThreadPoolExecutor(1 if IS_CONTROL else len(FIELDS)) as executor:
        collection = cluster.connect().app.items
        collection.insert_many(dict.fromkeys(FIELDS, "x" * 300) for _ in range(2))

        def has_key_value(field):
            try:
                collection.create_index(field, unique=True)
            except DuplicateKeyError as error:
                return "keyValue" in error.details
            raise RuntimeError(f"the unique index on {field} was built")

        results = list(executor.map(has_key_value, FIELDS * 5))
        if not all(results):
            return f"{results.count(False)} of {len(results)} duplicate key errors have no keyValue"


run_case(case)
