"""Two members hold acknowledged inserts that the third lacks. All three reboot, and those two start
on copies of their disks from before the inserts.

Expected: the set waits for accept-loss, and has the inserts once a disk is put back. The argument
names the only nodes that know of the inserts:
router: the config members are down during the inserts.
config: the whole cluster loses power, after the config service has logged the shard's progress.
In the control, only one disk is old, and the set resumes by itself.
"""

import shutil
import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import (
    reboot_set,
    restore_data,
    save_data,
    wait_for_consent_or_election,
    wait_for_replication,
)

INSERT_COUNT = 20


def wait_for_config_entries(deployment, entry_count):
    def get_last_index():
        status = deployment.get_status()
        return max(status[member.name]["applied_index"] for member in deployment.sets["config"])

    last_index = get_last_index() + entry_count
    try:
        wait_until(lambda: get_last_index() >= last_index, "the shard's progress", timeout_s=8)
    except TimeoutError:
        print("the config service logs nothing")


def case():
    with Deployment(balancer_enabled=False) as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "kept"})
        primary, follower, stale_member = deployment.wait_for_members("shard0")
        for member in (follower, stale_member):
            wait_for_replication(deployment, primary, member)
        for member in deployment.sets["shard0"]:
            member.stop()
            save_data(member)
        for member in (primary, follower):
            member.start()
        if "router" in sys.argv:
            items.insert_one({"_id": "elected"})
            for member in deployment.sets["config"]:
                member.stop()
        for index in range(INSERT_COUNT):
            items.insert_one({"_id": index})
        expected_count = items.count_documents({})
        if "config" in sys.argv:
            wait_for_config_entries(deployment, 1)
            deployment.routers[0].stop()
        for member in (primary, follower):
            member.stop()
        shutil.copytree(primary.data_directory, primary.data_directory + ".current")
        reboot_set(deployment, "config")
        old_members = [primary] if IS_CONTROL else [primary, follower]
        reboot_set(
            deployment, "shard0", lambda member: member in old_members and restore_data(member)
        )
        if "config" in sys.argv:
            deployment.routers[0].start()
        awaits_consent = wait_for_consent_or_election(deployment, "shard0")
        if awaits_consent and IS_CONTROL:
            return "one old disk needs consent"
        if awaits_consent:
            primary.stop()
            primary.remove_data()
            shutil.copytree(primary.data_directory + ".current", primary.data_directory)
            primary.start()
            deployment.wait_for_members("shard0")
        lost_count = expected_count - items.count_documents({})
        return lost_count and f"{lost_count} acknowledged inserts were lost without consent"


run_case(case)
