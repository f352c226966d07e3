"""L1, W3: a write whose reply exceeds 16 MiB fails with code 10334, and stays applied.

Expected: the command succeeds, or is refused without an effect.
Got: 1,200 upserts with _id values of 15,000 bytes fail with 10334, all 1,200 documents exist, and
the reply has no count. A findAndModify whose projected result is too large is refused without an
effect, as expected.
--control uses _id values of 10,000 bytes.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo import UpdateOne
from pymongo.errors import OperationFailure


def case():
    with Cluster(1, 1) as cluster:
        database = cluster.connect().test
        failures = []
        id_bytes = 10_000 if IS_CONTROL else 15_000
        updates = [
            UpdateOne({"_id": str(index).ljust(id_bytes, "x")}, {"$inc": {"n": 1}}, upsert=True)
            for index in range(1200)
        ]
        try:
            database.upserted.bulk_write(updates)
        except OperationFailure as error:
            if count := database.upserted.count_documents({}):
                failures.append(
                    f"bulk_write failed with {error.code}, labels "
                    f"{error.details.get('errorLabels')}, but stored {count} documents"
                )

        database.projected.insert_one(
            {"_id": 1, "n": 0, "text": "x" * (1 << 20 if IS_CONTROL else 9 << 20)}
        )
        try:
            database.projected.find_one_and_update(
                {"_id": 1}, {"$inc": {"n": 1}}, projection={"a": "$text", "b": "$text"}
            )
        except OperationFailure as error:
            count = database.projected.find_one({}, {"n": 1})["n"]
            print(
                f"findAndModify: code={error.code} labels={error.details.get('errorLabels')} "
                f"n={count}"
            )
            if count:
                failures.append(
                    f"findAndModify failed with {error.code}, labels "
                    f"{error.details.get('errorLabels')}, but was applied"
                )
        return "; ".join(failures)


run_case(case)
