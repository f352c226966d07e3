"""Promises X3 and X5: a transaction commits all of its writes or none.

Trigger: a transaction begins with one PyMongo `bulk_write` that takes two commands, and the router
refuses the second with code 462, because its shard is stalled. The refusal has the label
`RetryableError`, so PyMongo sends that command to the other router, with `startTransaction`.
The control has the same stall, but too few waiting commands for a refusal.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo import InsertOne, MongoClient, UpdateOne
from pymongo.errors import PyMongoError

TRANSFER_COUNT = 16
WAITING_WRITER_COUNT = 4 if IS_CONTROL else 48
RECEIPT_OFFSET = 1000


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def case():
    with Cluster(shard_count=2, router_count=2) as cluster:
        first_router = cluster.connect(0, maxPoolSize=200)
        admin = first_router.admin
        shard_names = [shard["_id"] for shard in admin.command("listShards")["shards"]]
        admin.command("balancerStop")
        admin.command("shardCollection", "bank.ledger", key={"_id": 1})
        admin.command("split", "bank.ledger", middle={"_id": RECEIPT_OFFSET})
        for key, shard_name in zip((0, RECEIPT_OFFSET), shard_names, strict=False):
            admin.command("moveChunk", "bank.ledger", find={"_id": key}, to=shard_name)
        first_router.bank.ledger.insert_many(
            {"_id": index, "balance": 100} for index in range(TRANSFER_COUNT + 1)
        )
        client = MongoClient([f"127.0.0.1:{cluster.base_port + index}" for index in (0, 1)])
        ledger = client.bank.ledger
        for router_index in (0, 1):
            cluster.connect(router_index).bank.ledger.count_documents({})
        stalled_members = cluster.wait_for_members(shard_names[1])
        stop_event = threading.Event()
        committed_results = {}

        def write_repeatedly(key):
            while not stop_event.wait(0.02):
                try:
                    first_router.bank.ledger.update_one({"_id": key}, {"$inc": {"count": 1}})
                except PyMongoError:
                    pass

        def run_transfer(index):
            operations = [
                UpdateOne({"_id": index}, {"$inc": {"balance": -10}}),
                InsertOne({"_id": RECEIPT_OFFSET + index, "amount": 10}),
            ]
            try:
                with client.start_session() as session:
                    committed_results[index] = session.with_transaction(
                        lambda session: ledger.bulk_write(operations, session=session)
                    )
            except PyMongoError as error:
                print(f"transfer {index} failed: {error}")

        start_thread(write_repeatedly, TRANSFER_COUNT)
        for index in range(WAITING_WRITER_COUNT):
            start_thread(write_repeatedly, 2 * RECEIPT_OFFSET + index)
        time.sleep(1)
        try:
            for member in stalled_members:
                cluster.send_signal(member, signal.SIGSTOP)
            time.sleep(2)
            transfers = [start_thread(run_transfer, index) for index in range(TRANSFER_COUNT)]
            time.sleep(1.5)
        finally:
            for member in stalled_members:
                cluster.send_signal(member, signal.SIGCONT)
        for transfer in transfers:
            transfer.join(130)
        stop_event.set()

        violations = []
        for index in range(TRANSFER_COUNT):
            balance = ledger.find_one({"_id": index})["balance"]
            has_receipt = ledger.find_one({"_id": RECEIPT_OFFSET + index}) is not None
            result = committed_results.get(index)
            if (balance, has_receipt) == (90, True) or (
                (balance, has_receipt) == (100, False) and result is None
            ):
                continue
            counts = result and (result.modified_count, result.inserted_count)
            violations.append(f"{index}: reported={counts} {balance=} {has_receipt=}")
        print(f"{len(committed_results)} of {TRANSFER_COUNT} transactions were acknowledged")
        if violations:
            return f"{len(violations)} transactions committed in part: {violations[:3]}"
        return None


run_case(case)
