"""A dropped user keeps logging in after the shard that proves the catalog outdated has started.

shard0 is down during a dropUser, which therefore fails with code 262. The config members then start
on old disks, with shard0 and without shard1, and the user logs in. Then shard1 starts.

Expected (operations.md, "A lost config service"): the login is refused. --control starts shard1
together with the other nodes.
"""

import os
import time

from deployment import SecureDeployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, restore_data, save_data, try_drop_user


def read_parcel(deployment, **options):
    with deployment.connect(serverSelectionTimeoutMS=3000, **options) as client:
        return call_or_none(f"read as {options.get('username')}", client.test.parcels.find_one)


def case():
    with SecureDeployment(2, 1, request_timeout_ms=2000, balancer_enabled=False) as deployment:
        application = {"username": "application", "password": "password"}
        config_members, router = deployment.sets["config"], deployment.routers[0]
        root = deployment.connect()
        root.admin.command("enableSharding", "test", primaryShard="shard0")
        roles = [{"role": "readWrite", "db": "test"}]
        root.admin.command("createUser", "application", pwd="password", roles=roles)
        root.test.parcels.insert_one({"_id": 1})
        time.sleep(0.5)
        for member in [*deployment.sets["shard0"], *config_members]:
            member.stop()
        for member in config_members:
            save_data(member)
            member.start()
        deployment.wait_for_members("config")
        try_drop_user(root.admin, "application", "shard0")
        time.sleep(1.5)
        root.close()
        for node in deployment.nodes.values():
            node.stop()
        for member in config_members:
            member.remove_marker()
            restore_data(member)
        for node in deployment.nodes.values():
            if IS_CONTROL or node.set_name != "shard1":
                node.start()
        if not IS_CONTROL:
            wait_until(
                lambda: read_parcel(deployment, **application), "the login on the old catalog"
            )
            for member in deployment.sets["shard1"]:
                member.start()
        wait_until(
            lambda: any("catalog_outdated" in member.read_log() for member in config_members),
            "catalog_outdated",
        )
        time.sleep(float(os.environ.get("DELAY_S", "5")))
        if read_parcel(deployment, **application):
            return f"the dropped user logs in to {router.name} and reads after catalog_outdated"
    return None


run_case(case)
