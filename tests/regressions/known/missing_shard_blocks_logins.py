"""After a power cut, one missing shard of two stops every login, and so the healthy shard too.

All nodes of a cluster with authentication are killed, lose their markers and start again on their
current disks, except the members of shard1. The application's collection is on shard0.

Expected: the application logs in and reads, as it does on commit 69cc460 or without authentication.
Got: no login succeeds until shard1 returns.
--control starts shard1 too.
"""

import os
import time

from deployment import SecureDeployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none

LOGIN_TIMEOUT_S = int(os.environ.get("LOGIN_TIMEOUT_S", "15"))


def read_parcel(deployment, **options):
    with deployment.connect(serverSelectionTimeoutMS=3000, **options) as client:
        return call_or_none(f"read as {options.get('username')}", client.test.parcels.find_one)


def case():
    with SecureDeployment(2, 1, request_timeout_ms=3000, balancer_enabled=False) as deployment:
        application = {"username": "application", "password": "password"}
        with deployment.connect() as root:
            root.admin.command("enableSharding", "test", primaryShard="shard0")
            roles = [{"role": "readWrite", "db": "test"}]
            root.admin.command("createUser", "application", pwd="password", roles=roles)
            root.test.parcels.insert_one({"_id": 1})
        assert read_parcel(deployment, **application)
        for node in deployment.nodes.values():
            node.stop()
            node.remove_marker()
        for node in deployment.nodes.values():
            if IS_CONTROL or node.set_name != "shard1":
                node.start()
        deployment.wait_for_members("config")
        deployment.wait_for_members("shard0")
        deadline = time.monotonic() + LOGIN_TIMEOUT_S
        while time.monotonic() < deadline:
            if read_parcel(deployment, **application):
                return None
            time.sleep(1)
        read_parcel(deployment, username="root")
        return f"shard0 and the config service are healthy, but no login in {LOGIN_TIMEOUT_S} s"


run_case(case)
