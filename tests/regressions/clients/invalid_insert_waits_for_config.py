"""In a config outage, one document with an array in the shard key fails a whole unordered insert.

Expected (T2; guarantees.md, "Without the config service"): that document gets code 61, and the
other nine are inserted. --control leaves the config service running.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import BulkWriteError, OperationFailure


def case():
    with Deployment(shard_count=1, router_count=1, request_timeout_ms=2000) as deployment:
        client = deployment.connect()
        parcels = client.tracking.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"hub": 1})
        parcels.insert_one({"hub": 0})
        if not IS_CONTROL:
            for member in deployment.sets["config"]:
                member.stop()
        parcels.insert_many([{"hub": 0} for _ in range(10)], ordered=False)
        documents = [{"hub": [1] if index == 2 else 1, "is_mixed": True} for index in range(10)]
        try:
            parcels.insert_many(documents, ordered=False)
        except BulkWriteError as error:
            assert [entry["code"] for entry in error.details["writeErrors"]] == [61]
            assert parcels.count_documents({"is_mixed": True}) == 9
            return None
        except OperationFailure as error:
            inserted_count = parcels.count_documents({"is_mixed": True})
            return f"code {error.code} with {inserted_count} of 9 valid documents inserted"
    raise AssertionError("an array in the shard key was accepted")


run_case(case)
