"""A table file whose reads fail with another errno than EIO is never treated as damage.

XFS and ext4 report a damaged extent tree or inode as EUCLEAN ("Structure needs cleaning") or
EBADMSG. Here reads in the middle of the primary's table files fail with EUCLEAN, and both followers
are intact.

Expected (R7, T4, E11): the member is damaged, hands over, and the router repeats the read on the
new primary.
Got: it stays primary, `cluster status` exits with 0, and reads keep failing.
--control uses EIO.
"""

import errno
import time

from disk_faults import DiskFaults
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = 20_000
FAULT_DURATION_S = 15


def case():
    cluster = Cluster(1, 1, scrub_interval_ms=5000)
    faults = DiskFaults(cluster.root)
    with cluster:
        parcels = cluster.connect().test.parcels
        parcels.insert_many(
            [{"_id": number, "label": "x" * 1000} for number in range(DOCUMENT_COUNT)]
        )
        cluster.run("restart")
        primary = cluster.wait_for_members("shard0")[0]
        faults.start_fault(primary, "read", errno.EIO if IS_CONTROL else errno.EUCLEAN)
        try:
            deadline = time.monotonic() + FAULT_DURATION_S
            while time.monotonic() < deadline:
                try:
                    for number in range(0, DOCUMENT_COUNT, 500):
                        assert parcels.find_one({"_id": number})["_id"] == number
                    return None
                except PyMongoError as error:
                    last_error = error
                    time.sleep(0.5)
            exit_status = cluster.run("status", check=False).returncode
            state = cluster.get_node(primary["name"])["state"]
            return (
                f"after {FAULT_DURATION_S} s {primary['name']} is {state}, status exits with "
                f"{exit_status}, and reads fail: {str(last_error)[:300]}"
            )
        finally:
            faults.end_fault()


run_case(case)
