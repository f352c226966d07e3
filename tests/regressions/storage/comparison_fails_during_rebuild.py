"""compare-members fails for a member that is about to finish its rebuild.

Steps: a follower starts with an empty data directory, and copies a checkpoint for some seconds.

Expected: the command waits for the member, and compares it.
Got: it exits with 1, because the member holds no snapshot.
--control waits for the member first.
"""

import os
import shutil

from harness import IS_CONTROL, Cluster, run_case, run_waybill, wait_until


def case():
    with Cluster(
        1, 1, cache_bytes="64MiB", log_window_bytes="4MiB", maintenance_bytes_per_second="16MiB"
    ) as cluster:
        parcels = cluster.connect().test.parcels
        for _ in range(20):
            parcels.insert_many({"label": os.urandom(10000)} for _ in range(100))
        follower = cluster.wait_for_members("shard0")[1]
        cluster.kill_node(follower)
        shutil.rmtree(follower["data_directory"])
        cluster.start_node(follower)
        if IS_CONTROL:
            cluster.wait_for_members("shard0")
        else:
            wait_until(
                lambda: cluster.get_node(follower["name"])["state"] in ("rebuilding", "follower"),
                "the rebuild",
            )
        comparison = run_waybill("compare-members", "--directory", cluster.directory, check=False)
        return comparison.stderr.strip() if comparison.returncode != 0 else None


run_case(case)
