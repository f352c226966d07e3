"""K10: the archiver reads beyond a stalled transaction, while other transactions commit on its
participant. A roll-forward to any time then has each transaction whole or not at all.

Expected: the last roll-forward equals the cluster, and an earlier one lacks only the later writes.
--abort loses the coordinator's decision with its primary.
"""

import contextlib
import os
import sys
import threading
import time

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, run_case, wait_until
from pymongo.errors import PyMongoError

DATABASE_NAMES = ("sales", "depot", "fleet")


def check_roll_forward():
    with (
        Deployment(shard_count=3, balancer_enabled=False, election_timeout_ms=3000) as deployment,
        Archiver(deployment, BASE_PORT + 99) as archiver,
    ):
        client = deployment.connect(retryWrites=False)
        collections = [client[name].items for name in DATABASE_NAMES]
        sales, depot, fleet = collections
        for index, name in enumerate(DATABASE_NAMES):
            client.admin.command("enableSharding", name, primaryShard=f"shard{index}")
            client[name].items.insert_one({"_id": name})
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        primary, *followers = deployment.wait_for_members("shard0")

        stalled_session = client.start_session()
        stalled_session.start_transaction()
        sales.insert_one({"_id": "stalled sale"}, session=stalled_session)
        depot.insert_one({"_id": "stalled stock"}, session=stalled_session)

        def commit_transaction():
            with contextlib.suppress(PyMongoError):
                stalled_session.commit_transaction()

        def count_prepared():
            transactions = client.admin.command("listTransactions")["transactions"]
            return sum(transaction["state"] == "prepared" for transaction in transactions)

        def insert_pair(key):
            def insert_documents(session):
                fleet.insert_one({"_id": f"truck{key}"}, session=session)
                depot.insert_one({"_id": f"load{key}"}, session=session)

            with client.start_session() as session:
                session.with_transaction(insert_documents)
                return session.operation_time

        # Without its followers, the coordinator cannot commit the decision.
        for follower in followers:
            follower.stop()
        threading.Thread(target=commit_transaction, daemon=True).start()
        wait_until(count_prepared, "the prepare on shard1", timeout_s=10)
        time.sleep(0.2)
        primary.stop()
        commit_times = []
        for key in range(10):
            commit_times.append(insert_pair(key))
            time.sleep(0.4)
        # The primary and one follower can only elect the former, which has the longer log.
        restarted = followers if "--abort" in sys.argv else [primary, followers[0]]
        for member in restarted:
            member.start()
        wait_until(lambda: count_prepared() == 0 and sales.find_one(), "the decision")
        archiver.wait_for_present()

        expected_keys = {item["_id"] for collection in collections for item in collection.find()}
        print(f"the stalled transaction committed: {'stalled sale' in expected_keys}")
        later_keys = {f"{prefix}{key}" for prefix in ("truck", "load") for key in range(5, 10)}
        middle_time = f"{commit_times[4].time}:{commit_times[4].inc + 1}"
        for name, arguments, keys in (
            ("last", [], expected_keys),
            ("middle", ["--before", middle_time], expected_keys - later_keys),
        ):
            directory = os.path.join(deployment.root, name)
            result = roll_forward(
                backup_directory, archiver.archive_directory, directory, *arguments
            )
            assert result.returncode == 0, result.stderr
            if difference := keys ^ {item["_id"] for item in read_backup_documents(directory)}:
                return f"the {name} roll-forward differs in {sorted(difference)}"
    return None


run_case(check_roll_forward)
