"""A member that is started by hand joins a shard of `cluster start` without a vote.

Expected: status lists it, and force-members still rebuilds the shard from one voter.
"""

import os
import subprocess

from harness import BASE_PORT, WAYBILL, Cluster, run_case, wait_until


def case():
    with Cluster(1, 1) as cluster:
        primary, follower, survivor = cluster.wait_for_members("shard0")
        address = f"127.0.0.1:{BASE_PORT + 90}"
        with open(f"/proc/{follower['pid']}/cmdline") as file:
            arguments = file.read().split("\0")[1:-1]
        for name, value in {
            "name": "copy",
            "listen": address,
            "metrics_listen": "",
            "data_directory": os.path.join(cluster.root, "copy"),
            "pid_file": os.path.join(cluster.root, "copy.pid"),
        }.items():
            arguments += ["--set", f"{name}={value}"]
        copy = subprocess.Popen([WAYBILL, *arguments], stderr=subprocess.PIPE, text=True)
        try:
            assert any("node_started" in line for line in copy.stderr)
            cluster.run("add-member", "shard0", "--with", f"copy={address}", "--non-voting")
            wait_until(
                lambda: any(node.get("non_voting") for node in cluster.list_nodes()), "the copy"
            )
        finally:
            copy.kill()
            copy.wait()
        cluster.kill_node(primary)
        cluster.kill_node(follower)
        cluster.run("force-members", "shard0", "--keep", survivor["name"], "--yes")
        cluster.connect().app.items.insert_one({})


run_case(case)
