"""A look-up that fails with the errno of a damaged inode aborts the member.

ext4 and XFS report a damaged inode or directory block as EUCLEAN or EBADMSG. A follower restarts,
and access() of its store's CURRENT file fails with EUCLEAN.

Expected (R8, R13): the store counts as damaged and is repaired from a peer.
Got: SIGABRT, "Assertion `err == EIO || err == ENOMEM' failed" in RocksDB's FileExists. With --eio
the member exits with "Unexpected error(5) accessing file".
--control omits the fault.
"""

import errno
import sys
import time

from harness import IS_CONTROL, Cluster, run_case
from single_fault import IO_ERROR, SingleFault


def case():
    cluster = Cluster(1, 1)
    fault = SingleFault(cluster.root)
    with cluster:
        cluster.connect().test.parcels.insert_many([{"_id": key} for key in range(100)])
        follower = cluster.wait_for_members("shard0")[1]
        cluster.run("stop-node", follower["name"])
        fault.control.error_number = errno.EIO if "--eio" in sys.argv else errno.EUCLEAN
        if not IS_CONTROL:
            fault.arm(follower["data_directory"], IO_ERROR, "access", "/CURRENT")
        cluster.run("start-node", follower["name"], check=False)
        time.sleep(2)
        print("fault:", (fault.disarm() or "none").partition(" @")[0])
        if not cluster.get_node(follower["name"]).get("pid"):
            with open(follower["log_file"], errors="replace") as log:
                return f"{follower['name']} exited:\n" + "\n".join(
                    line[:400] for line in log.read().splitlines()[-2:]
                )
        cluster.wait_for_members("shard0")


run_case(case)
