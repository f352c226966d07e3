"""Cuts a config follower off from the other config members, while routers still reach it.

The script restarts itself in a network namespace of its own. It needs root, unshare, ip and nft.
"""

import os
import subprocess
import sys

from harness import WAYBILL

ROUTER_GROUP, FOLLOWER_GROUP = 61001, 61002


def enter_network_namespace():
    if os.environ.get("HAS_NETWORK_NAMESPACE") != "1":
        os.execvpe(
            "unshare",
            ["unshare", "-n", sys.executable, *sys.argv],
            {**os.environ, "HAS_NETWORK_NAMESPACE": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def restart_in_group(cluster, node, group):
    """The group identifies the node's sockets to the packet filter."""
    cluster.run("stop-node", node["name"])
    subprocess.run(
        [WAYBILL, "cluster", "start-node", "--directory", cluster.directory, node["name"]],
        group=group,
        check=True,
        capture_output=True,
    )


def prepare_partition(cluster):
    """Returns a function that starts the partition."""
    for node in cluster.list_nodes():
        if node["role"] == "router":
            restart_in_group(cluster, node, ROUTER_GROUP)
    follower = cluster.wait_for_members("config")[1]
    restart_in_group(cluster, follower, FOLLOWER_GROUP)
    ports = ", ".join(
        str(node["port"])
        for node in cluster.wait_for_members("config")
        if node["name"] != follower["name"]
    )
    # The connection mark also drops the packets of the opposite direction.
    rules = f"""table inet partition {{ chain output {{ type filter hook output priority 0;
        tcp dport {follower["port"]} meta skgid != {ROUTER_GROUP} ct mark set 1
        tcp dport {{ {ports} }} meta skgid {FOLLOWER_GROUP} ct mark set 1
        ct mark 1 drop
    }}\n}}\n"""
    return lambda: subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
