"""M4, Q1: after an acknowledged dropDatabase, listCollections shows a collection of that database.

A rename with dropTarget into the database waits for its source's shard, which is paused.
--control omits the rename.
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
            # A rename starts only while its source's shard answers. This holds it after its start.
            signal_members(target_members, signal.SIGSTOP)
            if not IS_CONTROL:
                command = {"renameCollection": "staging.items", "to": "live.items"}
                executor.submit(client.admin.command, {**command, "dropTarget": True})
            time.sleep(1)
            signal_members(source_members, signal.SIGSTOP)
            signal_members(target_members, signal.SIGCONT)
            # It may fail while the rename cannot finish.
            if not client.live.command("dropDatabase", maxTimeMS=3000, check=False)["ok"]:
                return "dropDatabase failed" if IS_CONTROL else None
            listed = list(client.live.list_collections())
        finally:
            signal_members(source_members + target_members, signal.SIGCONT)
        if before["info"]["uuid"] in [collection["info"]["uuid"] for collection in listed]:
            return "live.items is listed with its old uuid after dropDatabase answered ok"


run_case(case)
