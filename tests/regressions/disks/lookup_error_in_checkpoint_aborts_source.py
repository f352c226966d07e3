"""One failed directory look-up while a member creates a checkpoint aborts it.

A follower with an empty disk rebuilds from the primary. One access() of store/engine-N/archive,
which RocksDB probes for each checkpoint, fails with EIO.

Expected (R13): the checkpoint fails and is repeated; the primary keeps running.
Got: SIGABRT, "Assertion `s.IsIOError()' failed" in WalManager::GetSortedWalFiles.
--control omits the fault.
"""

import os
import time

from archive_support import remove_data_and_marker
from harness import IS_CONTROL, Cluster, is_running, run_case
from single_fault import IO_ERROR, SingleFault


def case():
    cluster = Cluster(1, 1, cache_bytes="8MiB", log_window_bytes="1MiB")
    fault = SingleFault(cluster.root)
    with cluster:
        parcels = cluster.connect().test.parcels
        for _ in range(60):
            parcels.insert_many([{"label": os.urandom(10_000)} for _ in range(10)])
        primary, follower, _ = cluster.wait_for_members("shard0")
        cluster.kill_node(follower)
        remove_data_and_marker(cluster, follower)
        if not IS_CONTROL:
            fault.arm(primary["data_directory"], IO_ERROR, "access", "/archive")
        cluster.run("start-node", follower["name"], check=False)
        time.sleep(3)
        print("fault:", (fault.disarm() or "none").partition(" @")[0])
        if not is_running(primary["pid"]):
            with open(primary["log_file"], errors="replace") as log:
                return f"{primary['name']} exited:\n" + "\n".join(
                    line[:400] for line in log.read().splitlines()[-3:]
                )
        cluster.wait_for_members("shard0")


run_case(case)
