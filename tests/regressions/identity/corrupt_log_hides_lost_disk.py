"""Two members hold acknowledged inserts that the third lacks. After a reboot, one is empty,
and the other finds one corrupt byte in its log.

Expected: the set keeps the inserts or waits for accept-loss. In the control, both disks are empty.
last-segment: the inserts are so few that no later segment follows the damage.
last-batch: there is one insert, so the damage looks like a torn write. No other node knows of it.
"""

import glob
import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import reboot_set, wait_for_consent_or_election, wait_for_replication

INSERT_COUNT = 1 if "last-batch" in sys.argv else 8 if "last-segment" in sys.argv else 200


def corrupt_log(member):
    for path in glob.glob(f"{member.data_directory}/replication/log/*.segment"):
        with open(path, "r+b") as file:
            if (offset := file.read().find(b"lost-0\0")) >= 0:
                file.seek(offset)
                file.write(b"X")
                return
    raise RuntimeError(f"the log of {member.name} lacks the first insert")


def case():
    with Deployment() as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "kept"})
        primary, follower, stale_member = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, stale_member)
        stale_member.stop()
        # Only the damaged member is to know of the inserts.
        for member in deployment.sets["config"]:
            member.stop()
        for index in range(INSERT_COUNT):
            items.insert_one({"_id": f"lost-{index}"})

        def damage_disk(member):
            if member is follower and not IS_CONTROL:
                corrupt_log(member)
            elif member is not stale_member:
                member.remove_data()

        deployment.routers[0].stop()
        reboot_set(deployment, "shard0", damage_disk)
        for node in [*deployment.sets["config"], *deployment.routers]:
            node.start()
        if wait_for_consent_or_election(deployment, "shard0"):
            return None
        lost_count = INSERT_COUNT + 1 - items.count_documents({})
        print(*(line for line in follower.read_log().splitlines() if "corrupt" in line), sep="\n")
        print(deployment.run("status", check=False).stdout)
        return lost_count and f"{lost_count} acknowledged inserts were lost without consent"


run_case(case)
