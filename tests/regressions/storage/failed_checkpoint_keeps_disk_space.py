"""D11: a checkpoint whose creation fails once keeps its files' space until the next restart.

Trigger: one link() of a value file fails with EIO while the primary creates the checkpoint
for a rebuild. The next attempt succeeds, and the collection is then dropped. The control has no
fault.
"""

import glob
import os
import time

from archive_support import remove_data_and_marker
from harness import IS_CONTROL, Cluster, run_case
from single_fault import IO_ERROR, SingleFault

TIMEOUT_S = 60


def measure_value_bytes(member):
    sizes_by_inode = {}
    for path in glob.glob(f"{member['data_directory']}/store/**/*.values", recursive=True):
        try:
            status = os.stat(path)
            sizes_by_inode[status.st_ino] = status.st_size
        except FileNotFoundError:
            continue
    return sum(sizes_by_inode.values())


def case():
    cluster = Cluster(
        1, 1, cache_bytes="16MiB", log_window_bytes="1MiB", range_removal_delay_ms=200
    )
    fault = SingleFault(cluster.root)
    with cluster:
        parcels = cluster.connect().test.parcels
        for _ in range(100):
            parcels.insert_many([{"label": os.urandom(10_000)} for _ in range(10)])
        primary, follower, _ = cluster.wait_for_members("shard0")
        cluster.kill_node(follower)
        remove_data_and_marker(cluster, follower)
        file_count = len(glob.glob(f"{primary['data_directory']}/store/engine-*/*.values"))
        if not IS_CONTROL:
            fault.arm(primary["data_directory"], IO_ERROR, "hardlink", ".values", file_count - 2)
        cluster.run("start-node", follower["name"], check=False)
        cluster.wait_for_members("shard0")
        if not IS_CONTROL and not fault.disarm():
            raise RuntimeError("no link() has failed")

        old_bytes = measure_value_bytes(primary)
        parcels.drop()
        deadline = time.monotonic() + TIMEOUT_S
        while (byte_count := measure_value_bytes(primary)) > old_bytes / 4:
            if time.monotonic() > deadline:
                return (
                    f"{TIMEOUT_S} s after the drop, {primary['name']} keeps {byte_count} of "
                    f"{old_bytes} bytes; its checkpoints are "
                    f"{os.listdir(primary['data_directory'] + '/store/checkpoints')}"
                )
            time.sleep(1)
        return None


run_case(case)
