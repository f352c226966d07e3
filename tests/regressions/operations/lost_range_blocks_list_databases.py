"""One collection has a lost range, and listDatabases fails for every database.

Expected: both databases are listed, and neither as empty. The refusal of a read has a codeName.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from recovery_support import call_or_none, reset_shard


def case():
    with Deployment(2) as deployment:
        client = deployment.connect()
        for name in deployment.shard_names:
            client.admin.command("enableSharding", name, primaryShard=name)
            client[name].parcels.insert_one({"_id": 1})
        if not IS_CONTROL:
            reset_shard(deployment, "shard1")
        databases = call_or_none("listDatabases", lambda: list(client.list_databases()))
        emptiness = {database["name"]: database["empty"] for database in databases or []}
        if emptiness != {"shard0": False, "shard1": False}:
            return f"listDatabases returns {databases}"
        try:
            client.shard1.parcels.find_one()
        except OperationFailure as error:
            assert error.details["codeName"] == "RangeLost", error.details
        else:
            assert IS_CONTROL, "the lost range is served"
        return None


run_case(case)
