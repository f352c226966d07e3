"""A retried update applies twice if the upgrade from b21c06d converted its key.

Usage: retry_after_key_conversion.py [same-shard] [--control]

Expected (W4): the retry, with the same lsid and txnNumber, leaves the counter at 1. Got: 2.
same-shard puts the bound where the converted document stays on its shard.
--control uses a decimal that is no double's rounding.
"""

import sys
import uuid

from bson import Binary, Decimal128, Int64
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from saved_state import SavedCluster

KEY = Decimal128("0.11" if IS_CONTROL else "0.1000000000000000055511151231257827")
SESSION_ID = {"id": Binary.from_uuid(uuid.UUID(int=1, version=4))}


def send_update(client):
    session = client.start_session()
    session._materialize()
    session._server_session.session_id = SESSION_ID
    updates = [{"q": {"_id": KEY}, "u": {"$inc": {"count": 1}}}]
    command = {"update": "prices", "updates": updates, "txnNumber": Int64(1)}
    try:
        print(client.test.command(command, session=session)["n"])
    except OperationFailure as error:
        print(error)


def create_state(cluster):
    client = cluster.connect()
    client.admin.command("enableSharding", "test", primaryShard="shard0")
    client.admin.command("shardCollection", "test.prices", key={"_id": 1})
    bound = {"_id": 0.05 if "same-shard" in sys.argv else 0.1}
    client.admin.command("split", "test.prices", middle=bound)
    client.admin.command("moveChunk", "test.prices", find=bound, to="shard1")
    client.test.prices.insert_one({"_id": KEY, "count": 0})
    send_update(client)
    send_update(client)
    assert client.test.prices.find_one()["count"] == 1


def case():
    name = "retry_of_converted_key" + ".same_shard" * ("same-shard" in sys.argv)
    name += ".control" * IS_CONTROL
    with SavedCluster(name, "b21c06d", create_state, 2, balancer_enabled="false") as cluster:
        cluster.start_nodes()
        client = cluster.connect()
        send_update(client)
        if (count := client.test.prices.find_one()["count"]) != 1:
            return f"one update and its retry left count={count}"
    return None


run_case(case)
