"""R11: a member that returns with given-up writes is told to delete its data, and nothing says
that it holds the only copy of acknowledged writes.

Trigger: two members acknowledge writes that the third lacks. One loses its disk and the other is
gone, so the operator runs `trust-disk` and `replace-member`, as step 4 of "Recover from a lost
majority" says. The replaced member then returns with its disk.
Expected: it saves the writes and logs `entries_discarded`, or stops with an error.
--control omits `replace-member`. With --forced, `force-members` rebuilds the set instead.
"""

import glob
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until


def check_returning_member():
    with Deployment() as deployment:
        client = deployment.connect()
        client.shop.orders.insert_one({"_id": "first"})
        holder, emptied, lagging = deployment.wait_for_members("shard0")
        time.sleep(1)
        lagging.stop()
        client.shop.orders.insert_many({"_id": key} for key in range(100))
        holder.stop()
        emptied.stop()
        lagging.start()
        if "--forced" in sys.argv:
            added = [deployment.add_member("shard0", f"shard0-{n}").start() for n in (3, 4)]
            wait_until(lambda: all(m.is_listening() for m in [lagging, *added]), "the members")
            time.sleep(1)
            addresses = ",".join(f"{member.name}={member.address}" for member in added)
            deployment.run(
                "force-members", "shard0", "--keep", lagging.name, "--with", addresses, "--yes"
            )
        else:
            emptied.remove_marker()
            emptied.remove_data()
            emptied.start()
            wait_until(
                lambda: (
                    deployment.run("trust-disk", emptied.name, "--yes", check=False).returncode == 0
                ),
                "trust-disk",
            )
        client.shop.orders.insert_one({"_id": "later"})
        assert client.shop.orders.count_documents({}) == 2
        if not IS_CONTROL and "--forced" not in sys.argv:
            deployment.replace_member(holder, "shard0-3")
        log_offset = len(holder.read_log())
        holder.start()
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            log = holder.read_log()[log_offset:]
            saved = glob.glob(f"{holder.data_directory}/replication/discarded-entries/*")
            if saved or not holder.is_running() or "given up" in log:
                print(log.splitlines()[-1][:400])
                return None
            time.sleep(0.2)
        advice = [line for line in log.splitlines() if "member_retired" in line]
        return f"{holder.name} holds 100 given-up documents, saves nothing and logs only {advice}"


run_case(check_returning_member)
