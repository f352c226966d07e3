"""The archiver reports +Inf for a removed shard before it records the shard's final gap (K12).

As streams/removed_shard_gap_is_not_recorded.py, but the archiver is killed as soon as it reports
+Inf for shard0, which is then stopped.
Expected: a restarted archiver reports +Inf for shard0 again. --control kills it 3 s later.
"""

import time

from archive_support import Archiver, remove_shard
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, wait_until
from recovery_support import lose_majority


def case():
    with (
        Deployment(2, 1, balancer_enabled=False) as deployment,
        Archiver(deployment, BASE_PORT + 99) as archiver,
    ):
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.app.parcels.insert_one({"_id": 0})
        archiver.wait_for_present()
        archiver.stop()
        survivor = deployment.wait_for_members("shard0")[1]
        survivor.stop()
        client.app.parcels.insert_one({"_id": 1})
        remove_shard(client, "shard0")
        lose_majority(deployment, survivor)
        archiver.start()
        wait_until(lambda: float("inf") in archiver.read_gauges().values(), "+Inf for shard0")
        if IS_CONTROL:
            time.sleep(3)
        archiver.stop()
        for member in deployment.sets["shard0"]:
            member.stop()
        archiver.start()
        try:
            archiver.wait_for_present(10)
        except TimeoutError:
            return f"the restarted archiver stays at {archiver.read_gauges()}"
    return None


run_case(case)
