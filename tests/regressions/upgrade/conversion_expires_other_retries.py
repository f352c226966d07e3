"""After the conversion of one key, the retry of a write to other documents applies nothing (W4).

On b21c06d, one retryable update changes a document on each of two shards. Neither
has a decimal key. A third document's key crosses the range bound when the upgrade converts it.

Expected: the retry after the upgrade is refused with code 217 (CHANGELOG.md, the upgrade from
b21c06d), and each document has been changed once.
--control uses a decimal that is no double's rounding; the retry then gets the first reply.
"""

import uuid

from bson import Binary, Decimal128, Int64
from harness import IS_CONTROL, run_case
from saved_state import SavedCluster

KEY = Decimal128("0.11" if IS_CONTROL else "0.1000000000000000055511151231257827")
SESSION_ID = {"id": Binary.from_uuid(uuid.UUID(int=1, version=4))}


def send_update(client):
    session = client.start_session()
    session._materialize()
    session._server_session.session_id = SESSION_ID
    updates = [{"q": {"_id": key}, "u": {"$inc": {"count": 1}}} for key in (-5, 5)]
    command = {"update": "prices", "updates": updates, "txnNumber": Int64(1)}
    return client.test.command(command, session=session, check=False)


def create_state(cluster):
    client = cluster.connect()
    client.admin.command("enableSharding", "test", primaryShard="shard0")
    client.admin.command("shardCollection", "test.prices", key={"_id": 1})
    client.admin.command("split", "test.prices", middle={"_id": 0.1})
    client.admin.command("moveChunk", "test.prices", find={"_id": 0.1}, to="shard1")
    client.test.prices.insert_many({"_id": key, "count": 0} for key in (-5, KEY, 5))
    assert send_update(client)["n"] == 2


def case():
    with SavedCluster(
        "retry_of_other_keys" + ".control" * IS_CONTROL,
        "b21c06d",
        create_state,
        2,
        balancer_enabled="false",
    ) as cluster:
        cluster.start_nodes()
        reply = send_update(cluster.connect())
        is_repeated = reply.get("n") == 2 and "writeErrors" not in reply
        if not (is_repeated if IS_CONTROL else reply.get("code") == 217):
            return f"the retry got {str(reply)[:300]}"
        counts = [price["count"] for price in cluster.connect().test.prices.find(sort=[("_id", 1)])]
        if counts != [1, 0, 1]:
            return f"the counts after the retry are {counts}"
    return None


run_case(case)
