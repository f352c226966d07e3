"""D4, D5, R6: a member with one damaged table file crashes with SIGSEGV at every start.

Trigger: a collection is dropped, so the newest table file of level 0 has a range tombstone, and one
byte of the previous table file's footer is inverted while the member is stopped. With `--remove` or
`--truncate` that file is missing or truncated instead. The control has the same damage, but no
drop.
"""

import os
import sys
import time

from damage_support import list_data_files
from harness import IS_CONTROL, Cluster, is_running, run_case, run_waybill, wait_until


def damage_file(path):
    if "--remove" in sys.argv:
        os.unlink(path)
    elif "--truncate" in sys.argv:
        os.truncate(path, os.path.getsize(path) // 2)
    else:
        with open(path, "r+b") as file:
            file.seek(-1, os.SEEK_END)
            byte = file.read(1)[0]
            file.seek(-1, os.SEEK_END)
            file.write(bytes([byte ^ 0xFF]))


def stop_when_applied(cluster, member):
    """Returns the path of the table file that the stop's write-back has created."""
    wait_until(
        lambda: len({node["applied_index"] for node in cluster.wait_for_members("shard0")}) == 1,
        "equal applied indexes",
    )
    cluster.run("stop-node", member["name"])
    return max(path for path in list_data_files(member) if path.endswith(".sst"))


def case():
    with Cluster(1, 1) as cluster:
        database = cluster.connect().test
        database.drafts.insert_one({})
        member = cluster.wait_for_members("shard0")[1]
        for first in (0, 1000, 2000):
            database.parcels.insert_many({"_id": key} for key in range(first, first + 1000))
            previous_path = stop_when_applied(cluster, member)
            cluster.start_node(member)
        if not IS_CONTROL:
            database.drafts.drop()
        database.parcels.insert_one({"_id": -1})
        stop_when_applied(cluster, member)
        damage_file(previous_path)

        for _ in range(3):
            cluster.run("start-node", member["name"], check=False)
            time.sleep(2)
            if is_running(cluster.get_node(member["name"]).get("pid") or 0):
                break
        with open(member["log_file"], errors="replace") as log:
            crashes = [line.strip() for line in log if line.startswith("fatal signal")]
        if crashes:
            return f"{len(crashes)} of 3 starts of {member['name']} ended with: {crashes[-1]}"
        cluster.wait_for_members("shard0")
        wait_until(
            lambda: (
                run_waybill("compare-members", *cluster.target_arguments, check=False).returncode
                == 0
            ),
            "equal states",
        )
        return None


run_case(case)
