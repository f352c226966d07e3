"""R3, R7, T1, T3: a follower is down while 60 MB are written, and one byte of an old entry in the
primary's log is inverted. The other follower's log is intact.

Expected: the follower catches up, from a snapshot or after a hand-over, and the set tolerates the
other follower's loss.
Got: as expected. The primary logs log_unreadable, and the follower copies the store.
--control inverts the byte in the other follower's log.
"""

import glob
import os
import time

from harness import IS_CONTROL, Cluster, run_case, run_waybill, wait_until
from recovery_support import call_or_none

MARKER = b"marker-of-the-damaged-entry"
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "30"))


def invert_marker_byte(data_directory):
    for path in glob.glob(os.path.join(data_directory, "replication", "log", "*.segment")):
        with open(path, "r+b") as file:
            if (offset := file.read().find(MARKER)) >= 0:
                file.seek(offset)
                file.write(bytes([MARKER[0] ^ 0xFF]))
                file.flush()
                os.fsync(file.fileno())
                return
    raise RuntimeError(f"no log file in {data_directory} holds the marker")


def case():
    with Cluster(1, 1, balancer_primary_interval_ms=0) as cluster:
        collection = cluster.connect(retryWrites=False).test.items
        collection.insert_one({})
        primary, lagging, other = cluster.wait_for_members("shard0")
        cluster.kill_node(lagging)
        collection.insert_one({"text": MARKER.decode()})
        # These push the entry out of the log's cache.
        collection.insert_many({"padding": "x" * 100_000} for _ in range(600))
        if cluster.get_node(primary["name"])["state"] != "primary":
            primary, other = other, primary
        invert_marker_byte((other if IS_CONTROL else primary)["data_directory"])
        required_index = cluster.get_node(primary["name"])["applied_index"]
        cluster.run("start-node", lagging["name"], check=False)
        try:
            wait_until(
                lambda: cluster.get_node(lagging["name"]).get("applied_index", 0) >= required_index,
                "the follower to catch up",
                OBSERVATION_S,
            )
            with open(primary["log_file"], errors="replace") as log:
                print("log_unreadable is logged:", "log_unreadable" in log.read())
            print(
                "document_count:",
                collection.count_documents({}),
                run_waybill("compare-members", "--directory", cluster.directory).stdout,
            )
            return None
        except TimeoutError:
            pass
        status = cluster.run("status", check=False)
        print(f"{status.stdout}{status.stderr}cluster status exits with {status.returncode}")
        for member in (primary, lagging):
            with open(member["log_file"], errors="replace") as log:
                lines = log.readlines()
            print(
                f"{member['name']} has {len(lines)} log lines, the last: {lines[-1].strip()[:300]}"
            )
        applied_index = cluster.get_node(lagging["name"]).get("applied_index")
        cluster.kill_node(other)
        start_time = time.monotonic()
        while (
            not (is_written := call_or_none("write", lambda: collection.insert_one({})))
            and time.monotonic() < start_time + 15
        ):
            time.sleep(0.5)
        return (
            f"after {OBSERVATION_S} s the follower is at index {applied_index} of "
            f"{required_index}; "
            f"without the other follower, writes {'succeed' if is_written else 'fail'}"
        )


run_case(case)
