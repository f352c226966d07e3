"""Promises R2, R8: a shard resumes after a power cut, also while another shard is down.

Trigger: the coordinator shard0 goes down during a commit, so shard1 keeps one document of `stock`
locked. An index build on `stock` waits for that lock. Then shard1 reboots on intact disks. Its
repair includes the index, and waits too, so it serves no collection until shard0 returns.
With --count or --follower, the read is a count without a filter, or goes to a follower.
--control takes shard0 down before the commit.
"""

import contextlib
import signal
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from pymongo.read_preferences import Primary, Secondary

RESUMPTION_TIMEOUT_S = 20
READ_COMMAND = "count" if "--count" in sys.argv else "find"
READ_PREFERENCE = Secondary() if "--follower" in sys.argv else Primary()


def check_rebooted_shard():
    with Deployment(shard_count=2, balancer_enabled=False, election_timeout_ms=2000) as deployment:
        client = deployment.connect(retryReads=False, retryWrites=False)
        database = client.app
        for name, shard_name in (("orders", "shard0"), ("stock", "shard1"), ("parcels", "shard1")):
            client.admin.command("shardCollection", f"app.{name}", key={"_id": 1})
            client.admin.command("moveChunk", f"app.{name}", find={"_id": 0}, to=shard_name)
        database.parcels.insert_one({"_id": 1})
        followers = deployment.wait_for_members("shard0")[1:]

        session = client.start_session()
        session.start_transaction()
        database.orders.insert_one({"_id": 1}, session=session)
        database.stock.insert_one({"_id": 1}, session=session)

        def commit_transaction():
            with contextlib.suppress(PyMongoError):
                session.commit_transaction()

        def is_prepared():
            transactions = client.admin.command("listTransactions")["transactions"]
            return any(transaction["state"] == "prepared" for transaction in transactions)

        def read_parcel():
            return database.command(
                READ_COMMAND,
                "parcels",
                read_preference=READ_PREFERENCE,
                maxTimeMS=1000,
                check=False,
            )

        # Without its followers, the coordinator cannot commit the decision.
        for follower in followers:
            follower.process.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            threading.Thread(target=commit_transaction, daemon=True).start()
            wait_until(is_prepared, "the prepare on shard1", timeout_s=10)
        for member in deployment.sets["shard0"]:
            member.stop()
        index = {"key": {"sku": 1}, "name": "sku"}
        database.command("createIndexes", "stock", indexes=[index], maxTimeMS=2000, check=False)
        assert read_parcel()["ok"], "shard1 does not serve before its reboot"

        for member in deployment.sets["shard1"]:
            member.stop()
            member.remove_marker()
        for member in deployment.sets["shard1"]:
            member.start()
        deployment.wait_for_members("shard1")
        if "--follower" in sys.argv:
            # A follower can still serve a read just after the election.
            time.sleep(2)
        deadline = time.monotonic() + RESUMPTION_TIMEOUT_S
        while not (reply := read_parcel())["ok"] and time.monotonic() < deadline:
            time.sleep(0.1)
        if reply["ok"]:
            return None

        for member in deployment.sets["shard0"]:
            member.start()
        wait_until(lambda: read_parcel()["ok"], "shard1 to serve after the return of shard0")
        return (
            f"shard1 served no read of another collection until shard0 returned: {reply['errmsg']}"
        )


run_case(check_rebooted_shard)
