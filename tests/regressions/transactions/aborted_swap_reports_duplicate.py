"""A transaction hands a key of a unique global index from one document to another. In between, a
plain write that changes nothing aborts it on the first document's shard. The second statement then
fails with DuplicateKey, which no driver retries. --control omits the plain write.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def check_handover():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        client.admin.command("split", parcels.full_name, middle={"_id": 1})
        for key in (0, 1):
            parcels.insert_one({"_id": key, "slot": key})
            client.admin.command(
                "moveChunk", parcels.full_name, find={"_id": key}, to=f"shard{key}"
            )
        parcels.create_index("slot", unique=True, **{"global": True})
        with client.start_session() as session:
            session.start_transaction()
            parcels.update_one({"_id": 0}, {"$set": {"slot": 2}}, session=session)
            if not IS_CONTROL:
                parcels.update_one({"_id": 0}, {"$set": {"slot": 0}})
            try:
                parcels.update_one({"_id": 1}, {"$set": {"slot": 0}}, session=session)
                session.commit_transaction()
            except OperationFailure as error:
                if IS_CONTROL or not error.has_error_label("TransientTransactionError"):
                    return f"code {error.code} without a retry: {error.details['errmsg']}"


run_case(check_handover)
