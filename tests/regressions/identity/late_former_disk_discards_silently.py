"""A former disk with given-up inserts returns after accept-loss and four reboots of the set.

Expected: its member saves the inserts, or stops. In the control, the set reboots three times.
"""

import glob

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import (
    lose_majority,
    reboot_set,
    restore_data,
    save_data,
    wait_for_replication,
)


def case():
    with Deployment() as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "kept"})
        primary, follower, survivor = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        items.insert_many({"_id": f"lost-{index}"} for index in range(50))
        follower.stop()
        save_data(follower)
        lose_majority(deployment, survivor)
        for _ in range(3 if IS_CONTROL else 4):
            deployment.wait_for_members("shard0")
            reboot_set(deployment, "shard0")
        deployment.wait_for_members("shard0")
        follower.stop()
        follower.remove_marker()
        restore_data(follower)
        follower.start()
        wait_until(
            lambda: (
                not follower.is_running()
                or deployment.get_status()[follower.name]["state"] == "follower"
            ),
            f"{follower.name} to follow or stop",
        )
        paths = glob.glob(f"{follower.data_directory}/replication/discarded-entries/*")
        return follower.is_running() and not paths and "50 inserts were discarded without a copy"


run_case(case)
