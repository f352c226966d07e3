"""docs/clients.md: an application that needs to repeat a bulk write runs it in a transaction.

Trigger: a driver sends a `bulk_write` of an update and an insert as two commands, and the insert's
shard is down. The call fails with the second command's labels, and the application repeats it.
Without a transaction, that increments twice. The control inserts first.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo import InsertOne, UpdateOne
from pymongo.errors import OperationFailure


def can_repeat_call(error):
    return error.has_error_label("TransientTransactionError")


def write_in_transaction(collection, requests):
    with collection.database.client.start_session() as session, session.start_transaction():
        collection.bulk_write(requests, session=session)


def check_repetition():
    with Cluster(shard_count=2, router_count=1, request_timeout_ms=2000) as cluster:
        client = cluster.connect()
        parcels = client.tracking.parcels
        client.admin.command("balancerStop")
        client.admin.command("enableSharding", "tracking", primaryShard="shard0")
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        client.admin.command("split", parcels.full_name, middle={"_id": 5})
        client.admin.command("moveRange", parcels.full_name, min={"_id": 5}, toShard="shard1")
        parcels.insert_one({"_id": 1, "scan_count": 0})
        requests = [UpdateOne({"_id": 1}, {"$inc": {"scan_count": 1}}), InsertOne({"_id": 9})]
        if IS_CONTROL:
            requests.reverse()
        members = cluster.wait_for_members("shard1")
        for member in members:
            cluster.kill_node(member)
        try:
            write_in_transaction(parcels, requests)
        except OperationFailure as error:
            if not can_repeat_call(error):
                return f"the transaction failed with {error.details}"
        else:
            raise RuntimeError("bulk_write succeeded while shard1 was down")
        for member in members:
            cluster.start_node(member)
        cluster.wait_for_members("shard1")
        with client.start_session() as session:
            session.with_transaction(lambda session: parcels.bulk_write(requests, session=session))
        scan_count = parcels.find_one({"_id": 1})["scan_count"]
    return None if scan_count == 1 else f"scan_count={scan_count}, expected=1"


if __name__ == "__main__":
    run_case(check_repetition)
