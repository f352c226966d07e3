"""A shard is removed, and the catalog has no record of its moves. It is added again and gets its
range back, and then starts on its disks from before the removal.

Expected: the range is lost, and not served with a document that has been deleted since.
previous-release: release 0.2.0 removes the shard.
recover-config: the other shard is removed in the end, and then the config service is lost.
In the control, this release removes the shard, and the catalog survives.
"""

import os
import sys

from bson import MinKey
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until
from recovery_support import (
    accept_lost_entries,
    format_shard,
    is_refused_as_lost,
    reboot_set,
    remove_data,
    restart_router,
    restore_data,
    save_data,
)


def move_range(client, shard_name):
    client.admin.command("moveRange", "app.parcels", min={"_id": MinKey()}, toShard=shard_name)


def remove_shard(client, shard_name):
    wait_until(
        lambda: client.admin.command("removeShard", shard_name)["state"] == "completed",
        f"the removal of {shard_name}",
    )


def restart_nodes(nodes, change_node=lambda node: None):
    for node in nodes:
        node.stop()
    for node in nodes:
        change_node(node)
        node.start()


def case():
    is_upgrade = "previous-release" in sys.argv and not IS_CONTROL
    binary = os.environ["WAYBILL_PREVIOUS"] if is_upgrade else WAYBILL
    settings = {"balancer_enabled": False, "range_removal_delay_ms": 100}
    with Deployment(2, 1, binary=binary, **settings) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.app.parcels.insert_one({"_id": "deleted"})
        move_range(client, "shard1")
        restart_nodes(deployment.sets["shard1"], save_data)
        move_range(client, "shard0")
        client.app.parcels.delete_one({"_id": "deleted"})
        remove_shard(client, "shard1")
        if is_upgrade:
            deployment.binary = WAYBILL
            restart_nodes(list(deployment.nodes.values()))
            for name in ("config", "shard0"):
                deployment.wait_for_members(name)
            deployment.run("finalize-upgrade")
        client.admin.command("addShard", format_shard(deployment, "shard1"))
        move_range(client, "shard1")
        if "recover-config" in sys.argv and not IS_CONTROL:
            remove_shard(client, "shard0")
            reboot_set(deployment, "config", remove_data)
            deployment.run("recover-config", "--shard", format_shard(deployment, "shard1"), "--yes")
            client = restart_router(deployment)
        reboot_set(deployment, "shard1", restore_data)
        accept_lost_entries(deployment, "shard1")
        if is_refused_as_lost(client.app.parcels.find_one):
            return None
        return f"the range is served with {list(client.app.parcels.find())}"


run_case(case)
