"""A retry of an applied write must not get a writeErrors entry, which means "not applied".

An update without the shard key, with a hint, is applied on shard0. The hinted index is then
dropped, and another range leaves shard0, which makes router 1 stale. The write is retried through
router 1 with the same lsid and txnNumber.

Expected: the first reply, n: 1.
Got: n: 0 with a writeErrors entry. shard0, which has the retry record, refuses the stale version;
shard1 reports the hint; and the router makes shard1's error the statement's result.
The attempt numbers are random, and the retry's must be the higher one, so the script makes up to 15
trials.
--control refreshes router 1 before the retry.
"""

import uuid

from bson import Binary, Int64
from harness import IS_CONTROL, Cluster, run_case


def retry_write(first, second, transaction_number):
    first.test.shipments.drop()
    first.admin.command("shardCollection", "test.shipments", key={"k": 1})
    first.admin.command("moveRange", "test.shipments", min={"k": 100}, toShard="shard1")
    first.test.shipments.insert_one({"k": 1, "tracking": "A1", "scans": 0})
    first.test.shipments.create_index("tracking")
    second.test.shipments.count_documents({})
    update = {"q": {"tracking": "A1"}, "u": {"$inc": {"scans": 1}}, "hint": "tracking_1"}
    command = {"update": "shipments", "txnNumber": Int64(transaction_number), "updates": [update]}
    session_id = {"id": Binary(uuid.uuid4().bytes, 4)}
    if send_in_session(first, command, session_id)["n"] != 1:
        raise RuntimeError("the first attempt matched nothing")
    first.test.shipments.drop_index("tracking_1")
    first.admin.command(
        "moveRange", "test.shipments", min={"k": 50}, max={"k": 100}, toShard="shard2"
    )
    if IS_CONTROL:
        second.test.shipments.count_documents({})
    reply = send_in_session(second, command, session_id)
    if reply.get("writeErrors") or reply["n"] != 1:
        return (
            f"scans={first.test.shipments.find_one()['scans']}, but the retry got n={reply['n']} "
            f"and {reply.get('writeErrors')}"
        )
    return None


def send_in_session(client, command, session_id):
    with client.start_session() as session:
        original_id = session.session_id
        session._server_session.session_id = session_id
        try:
            return client.test.command(command, session=session)
        finally:
            session._server_session.session_id = original_id


def run_trials():
    with Cluster(3, 2, balancer_enabled="false") as cluster:
        first, second = cluster.connect(0), cluster.connect(1)
        first.admin.command("enableSharding", "test", primaryShard="shard0")
        return next(
            filter(None, (retry_write(first, second, number) for number in range(1, 16))), None
        )


run_case(run_trials)
