"""A gap that ends after a shard's removal is not recorded, so a restarted archiver needs the shard.

While the archiver and one follower of shard0 are stopped, shard0 is drained and removed. It then
loses its other two disks. The archiver logs a gap and reports +Inf for shard0, which is stopped.
Expected (K12): a restarted archiver reports +Inf for shard0 again.
Got: it logs archive_delayed every second, and the metric of shard0 stays at the start of the gap.
--control reboots shard0 without the loss of a disk.
"""

from archive_support import Archiver, remove_shard
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case
from recovery_support import lose_majority, reboot_set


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
        if IS_CONTROL:
            reboot_set(deployment, "shard0")
        else:
            lose_majority(deployment, survivor)
        archiver.start()
        for _ in range(3):
            archiver.wait_for_present()
        assert float("inf") in archiver.read_gauges().values()
        for member in deployment.sets["shard0"]:
            member.stop()
        archiver.stop()
        archiver.start()
        try:
            archiver.wait_for_present()
        except TimeoutError:
            return f"the restarted archiver stays at {archiver.read_gauges()}"
    return None


run_case(case)
