"""Two members acknowledge an insert while the third and the config service are down. The router
restarts, and both copies of the insert vanish without a trace. The argument says how:

old-disks: both reboot on copies of their disks.
erased-batch: one reboots empty, and the other's last batch is zeroed.
memory: one returns with its former disk and marker, as from a snapshot of a running machine, and
the other stays down.

Expected: the set waits for an operator, or has the insert.
Got: it resumes without the insert. --control omits the insert, and leaves the same disks and
markers apart from that, and then the set must resume. See journal/commit_evidence.md.
"""

import glob
import shutil
import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import restore_data, save_data, wait_for_replication

BLOCK_BYTES = 4096
LAST_KEY = "the last acknowledged insert"
ELECTION_TIMEOUT_S = 15


def erase_last_batch(member):
    for path in glob.glob(f"{member.data_directory}/replication/log/*.segment"):
        with open(path, "r+b") as file:
            content = file.read()
            if (offset := content.find(LAST_KEY.encode())) >= 0:
                file.seek(offset - offset % BLOCK_BYTES)
                file.write(bytes(len(content) - file.tell()))


def case():
    with Deployment(balancer_enabled=False) as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "kept"})
        primary, follower, absent = deployment.wait_for_members("shard0")
        for member in (follower, absent):
            wait_for_replication(deployment, primary, member)
        for member in [*deployment.sets["config"], absent, follower, primary]:
            member.stop()
        for member in (primary, follower):
            save_data(member)
            shutil.copy(member.marker_path, member.data_directory + ".marker")
            member.start()
        items.insert_one({"_id": "elected"})
        if not IS_CONTROL:
            items.insert_one({"_id": LAST_KEY})
        for node in [*deployment.routers, primary, follower]:
            node.stop()

        started = [primary, follower, absent]
        if "memory" in sys.argv:
            restore_data(follower)
            shutil.copy(follower.data_directory + ".marker", follower.marker_path)
            started.remove(primary)
        else:
            for member in started:
                member.remove_marker()
        if "old-disks" in sys.argv:
            restore_data(primary)
            restore_data(follower)
        if "erased-batch" in sys.argv:
            primary.remove_data()
            erase_last_batch(follower)
        for node in [*started, *deployment.sets["config"], *deployment.routers]:
            node.start()

        def has_primary():
            status = deployment.get_status()
            return any(status.get(node.name, {}).get("state") == "primary" for node in started)

        try:
            wait_until(has_primary, "a primary", ELECTION_TIMEOUT_S)
        except TimeoutError:
            return "the set does not resume" if IS_CONTROL else None
        if IS_CONTROL or items.find_one({"_id": LAST_KEY}):
            return None
        return "the acknowledged insert was lost without consent"


run_case(case)
