"""Two members hold acknowledged inserts that the third lacks. One loses its disk, and while it is
still catching up, so does the other.

Expected: the set waits for accept-loss, because the first member has not recovered. In the control,
both disks are lost at once.
"""

import glob
import os

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import pause_when, wait_for_consent_or_election, wait_for_replication

INSERT_COUNT = 600


def count_log_bytes(member):

    paths = glob.glob(f"{member.data_directory}/replication/log/*.segment")
    return sum(os.path.getsize(path) for path in paths if os.path.exists(path))


def lose_disk(member):
    member.stop()
    member.remove_marker()
    member.remove_data()


def case():

    with Deployment(log_window_bytes="1GiB") as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "kept"})
        primary, follower, stale_member = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, stale_member)
        stale_member.stop()
        for index in range(INSERT_COUNT):
            items.insert_one({"_id": index, "label": os.urandom(300_000)})
        if IS_CONTROL:
            lose_disk(primary)
        lose_disk(follower)
        follower.start()
        stale_member.start()
        if not IS_CONTROL:
            pause_when(primary.process, lambda: count_log_bytes(follower) > 1 << 20)
            print(
                {
                    name: (node["state"], node.get("last_index"))
                    for name, node in deployment.get_status().items()
                }
            )
            lose_disk(primary)
        primary.start()
        if wait_for_consent_or_election(deployment, "shard0"):
            return None
        lost_count = INSERT_COUNT + 1 - items.count_documents({})
        return lost_count and f"{lost_count} acknowledged inserts were lost without consent"


run_case(case)
