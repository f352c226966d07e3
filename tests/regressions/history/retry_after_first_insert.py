"""The retry of a write that matched nothing in a collection that did not exist yet fails with 175,
although nothing was dropped.

Steps: updateOne with a txnNumber on a collection that has never existed returns n=0. Another
client's first insert creates the collection. The update is retried with the same lsid and
txnNumber, as a driver does after a lost reply.

Expected: the first reply, n=0.
Got: code 175, "txnNumber 1 was used before the collection ... was dropped", which drivers do not
retry and which means an unknown outcome.
--control creates the collection before the first attempt.
"""

from bson import Int64
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def check_retry():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        database = client.tracking
        if IS_CONTROL:
            database.create_collection("shipments")
        command = {
            "update": "shipments",
            "updates": [{"q": {"_id": 1}, "u": {"$inc": {"count": 1}}}],
            "txnNumber": Int64(1),
        }
        with client.start_session() as session:
            assert database.command(command, session=session)["n"] == 0
            cluster.connect().tracking.shipments.insert_one({"_id": 2})
            try:
                reply = database.command(command, session=session)
            except OperationFailure as error:
                return f"the retry failed with {error.code}: {error.details['errmsg']}"
        return None if reply["n"] == 0 else f"the retry returned {reply}"


run_case(check_retry)
