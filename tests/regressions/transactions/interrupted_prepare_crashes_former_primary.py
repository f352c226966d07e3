"""Promises R1 and N11: a member that has lost its role applies the log like any other follower.

Trigger: the primary of the participant shard1 pauses while it logs a prepare of several parts, and
the coordinator shard0 is down. The former primary keeps all locks of that transaction in memory,
although the log has only the first parts. Its successor prepares another transaction for a document
whose lock was never logged, and the former primary aborts when it applies that entry.
--control lets the second transaction write a document that the first did not lock.
"""

import contextlib
import signal
import threading
import time
import urllib.request

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = 6000


def make_id(number):
    """The keys of all documents fill about 20 parts of 256 KiB."""
    return f"{number:05}".ljust(900, "x")


def has_prepared_transaction(member):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{member.port + 100}/metrics", timeout=5) as response:
        lines = response.read().decode().splitlines()
    return any(
        line.startswith("waybill_prepared_transactions") and line.endswith(" 1") for line in lines
    )


def check_former_primary():
    with Deployment(shard_count=3, balancer_enabled=False) as deployment:
        client = deployment.connect()
        orders, stock, returns = client.app.orders, client.app.stock, client.app.returns
        for index, collection in enumerate((orders, stock, returns)):
            shard_name = f"shard{index}"
            client.admin.command("shardCollection", collection.full_name, key={"_id": 1})
            client.admin.command("moveChunk", collection.full_name, find={"_id": 0}, to=shard_name)
        primary = deployment.wait_for_members("shard1")[0]

        session = client.start_session()
        session.start_transaction()
        orders.insert_one({"_id": 1}, session=session)
        stock.insert_many(({"_id": make_id(key)} for key in range(DOCUMENT_COUNT)), session=session)

        def commit_transaction():
            with contextlib.suppress(PyMongoError):
                session.commit_transaction()

        threading.Thread(target=commit_transaction, daemon=True).start()
        deadline = time.monotonic() + 10
        while not has_prepared_transaction(primary):
            assert time.monotonic() < deadline, "shard1 did not begin the prepare within 10 s"
        primary.process.send_signal(signal.SIGSTOP)
        for member in deployment.sets["shard0"]:
            member.stop()
        stock.insert_one({"_id": "after the failover"})
        primary.process.send_signal(signal.SIGCONT)
        deployment.wait_for_members("shard1")

        with client.start_session() as second_session, second_session.start_transaction():
            returns.insert_one({"_id": 1}, session=second_session)
            key = DOCUMENT_COUNT if IS_CONTROL else DOCUMENT_COUNT - 1
            stock.insert_one({"_id": make_id(key)}, session=second_session)

        time.sleep(3)
        if primary.is_running():
            return None
        lines = primary.read_log().splitlines()
        failure = next((line for line in lines if "two transactions lock" in line), lines[-1])
        return f"{primary.name} exited with {primary.process.returncode}: {failure[:300]}"


run_case(check_former_primary)
