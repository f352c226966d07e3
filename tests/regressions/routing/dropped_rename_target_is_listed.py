"""M4, Q1: after an acknowledged drop, listCollections shows the dropped collection.

A rename with dropTarget replaces the collection and waits for its source's shard, which is paused.
The drop arrives before the target's shard has logged its tombstone. --control omits the rename.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case


def case():
    with Cluster(2, 1, balancer_enabled="false") as cluster, ThreadPoolExecutor() as executor:
        client = cluster.connect()
        for database, shard in [("staging", "shard0"), ("live", "shard1")]:
            client.admin.command("enableSharding", database, primaryShard=shard)
            client[database].items.insert_one({"origin": database})
        (before,) = client.live.list_collections()
        source_members = cluster.wait_for_members("shard0")
        target_members = cluster.wait_for_members("shard1")

        def signal_members(members, signal_number):
            for member in members:
                cluster.send_signal(member, signal_number)

        try:
            signal_members(target_members, signal.SIGSTOP)
            if not IS_CONTROL:
                command = {"renameCollection": "staging.items", "to": "live.items"}
                executor.submit(client.admin.command, {**command, "dropTarget": True})
            time.sleep(0.5)
            options = {"maxTimeMS": 5000, "check": False}
            drop = executor.submit(client.live.command, "drop", "items", **options)
            time.sleep(0.5)
            signal_members(source_members, signal.SIGSTOP)
            signal_members(target_members, signal.SIGCONT)
            # It may fail while the rename cannot finish.
            if not drop.result()["ok"]:
                return "drop failed" if IS_CONTROL else None
            listed = list(client.live.list_collections())
        finally:
            signal_members(source_members + target_members, signal.SIGCONT)
        if before["info"]["uuid"] in [collection["info"]["uuid"] for collection in listed]:
            return "live.items is listed with its old uuid after drop answered ok"


run_case(case)
