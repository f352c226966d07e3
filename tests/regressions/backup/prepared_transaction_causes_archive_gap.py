"""K13, K10: one prepared transaction stops the archive of a healthy shard, whose log is trimmed
meanwhile. The archive gets a gap although the archiver always ran and reached that shard, and no
earlier backup rolls forward past it.

Trigger: the coordinator shard0 is down from between the prepare and the decision until shard1 has
logged more than log_window_bytes. `--partition` only cuts the link between the two shards for that
time, and needs root and nft. `--control` has the same fault, but no commit in progress.
"""

import contextlib
import os
import signal
import sys
import threading
import time

from partitioned_router import enter_network_namespace, run_nft

USES_PARTITION = "--partition" in sys.argv
if USES_PARTITION:
    enter_network_namespace()

from archive_support import Archiver, roll_forward, take_backup  # noqa: E402
from deployment import Deployment  # noqa: E402
from harness import BASE_PORT, IS_CONTROL, run_case, wait_until  # noqa: E402
from pymongo.errors import PyMongoError  # noqa: E402

SETTINGS = {"balancer_enabled": False, "election_timeout_ms": 3000, "log_window_bytes": "64MiB"}


def cut_shards(deployment):
    first, second = (
        "{ " + ", ".join(str(member.port) for member in deployment.sets[name]) + " }"
        for name in deployment.shard_names
    )
    run_nft(
        "add table ip faults\n"
        "add chain ip faults drops { type filter hook output priority 0; }\n"
        f"add rule ip faults drops meta skgid {first} tcp dport {second} drop\n"
        f"add rule ip faults drops meta skgid {second} tcp dport {first} drop"
    )


def check_archive():
    with (
        Deployment(shard_count=2, uses_groups=USES_PARTITION, **SETTINGS) as deployment,
        Archiver(deployment, BASE_PORT + 99) as archiver,
    ):
        client = deployment.connect(retryWrites=False)
        client.admin.command("enableSharding", "sales", primaryShard="shard0")
        client.admin.command("enableSharding", "depot", primaryShard="shard1")
        for collection in (client.sales.orders, client.depot.stock, client.depot.scans):
            collection.insert_one({"_id": 0})
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        primary, *followers = deployment.wait_for_members("shard0")

        session = client.start_session()
        session.start_transaction()
        client.sales.orders.insert_one({"_id": 1}, session=session)
        client.depot.stock.insert_one({"_id": 1}, session=session)

        def commit_transaction():
            with contextlib.suppress(PyMongoError):
                session.commit_transaction()

        def has_prepared_transaction():
            transactions = client.admin.command("listTransactions")["transactions"]
            return any(transaction["state"] == "prepared" for transaction in transactions)

        # Without its followers, the coordinator cannot commit the decision.
        for follower in followers:
            follower.process.send_signal(signal.SIGSTOP)
        if not IS_CONTROL:
            threading.Thread(target=commit_transaction, daemon=True).start()
            wait_until(has_prepared_transaction, "the prepare on shard1", timeout_s=10)
            time.sleep(0.2)
        if USES_PARTITION:
            cut_shards(deployment)
            for follower in followers:
                follower.process.send_signal(signal.SIGCONT)
        else:
            for member in (primary, *followers):
                member.stop()

        for _ in range(150):
            client.depot.scans.insert_many({"label": os.urandom(10_000)} for _ in range(100))
            time.sleep(0.1)
        lags_s = {
            labels: round(time.time() - value) for labels, value in archiver.read_gauges().items()
        }
        print(f"seconds by which the archive is behind: {lags_s}")

        if USES_PARTITION:
            run_nft("flush ruleset")
        else:
            for member in (primary, *followers):
                member.start()
        deployment.wait_for_members("shard0")
        archiver.wait_for_present()
        output_directory = os.path.join(deployment.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        if result.returncode == 0:
            return None
        gap_lines = [line for line in archiver.read_log().splitlines() if "archive_gap" in line]
        return f"roll-forward failed with {result.stderr.strip()}; the archiver logged {gap_lines}"


run_case(check_archive)
