"""B8, G1, E1: after `accept-loss config`, no router answers from the catalog that was given up.

The config members and the shards reboot on copies of their disks. A running router has acknowledged
a later command, so the operator runs accept-loss, as operations.md says. That router keeps what it
has cached, and the catalog issues the lost versions again. The argument names the lost command:

index: createIndexes. Another global index then gets its identifier, and look-ups find nothing.
user: createUser. The user does not exist, and still logs in and reads through that router.
move: moveChunk. The router's map is ahead of the catalog, and its requests keep failing.

Expected: the router answers as one that was started afterwards.
--control restarts the router after accept-loss, which the manual does not ask for.
"""

import sys
import time

from deployment import Deployment, SecureDeployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure
from recovery_support import accept_lost_entries, restart_router, restore_data, save_data

DOCUMENT_COUNT = 20
REFRESH_TIMEOUT_S = 15


def create_global_index(client, field):
    client.app.items.create_index(field, **{"global": True})


def list_ids(deployment, router_index):
    login = {"username": "alice", "password": "secret"} if "user" in sys.argv else {}
    query = {"reference": "reference-1"} if "index" in sys.argv else {}
    try:
        with deployment.connect(router_index, retryReads=False, **login) as client:
            return sorted(document["_id"] for document in client.app.items.find(query))
    except OperationFailure as error:
        return f"code {error.code}: {error.details['errmsg']}"


def case():
    deployment_class = SecureDeployment if "user" in sys.argv else Deployment
    with deployment_class(2, 2, balancer_enabled=False, request_timeout_ms=5000) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "app.items", key={"_id": 1})
        client.admin.command("split", "app.items", middle={"_id": 10})
        for key in (0, 10):
            client.admin.command("moveChunk", "app.items", find={"_id": key}, to="shard0")
        client.app.items.insert_many(
            {"_id": key, "reference": f"reference-{key}", "label": f"label-{key}"}
            for key in range(DOCUMENT_COUNT)
        )
        members = [member for members in deployment.sets.values() for member in members]
        for member in members:
            member.stop()
        for member in members:
            save_data(member)
            member.start()

        if "index" in sys.argv:
            create_global_index(client, "reference")
        elif "user" in sys.argv:
            client.admin.command("createUser", "alice", pwd="secret", roles=["root"])
        else:
            client.admin.command("moveChunk", "app.items", find={"_id": 10}, to="shard1")
        assert isinstance(list_ids(deployment, 0), list)
        for member in members:
            member.stop()
        for member in members:
            member.remove_marker()
            restore_data(member)
            member.start()
        for name in deployment.shard_names:
            accept_lost_entries(deployment, name)
        wait_until(
            lambda: "accept-loss config" in deployment.run("status", "--json", check=False).stdout,
            "the request for consent",
        )
        deployment.run("accept-loss", "config", "--yes")
        if IS_CONTROL:
            restart_router(deployment)

        new_client = restart_router(deployment, 1)
        if "index" in sys.argv:
            create_global_index(new_client, "label")
        expected = list_ids(deployment, 1)
        deadline = time.monotonic() + REFRESH_TIMEOUT_S
        while (actual := list_ids(deployment, 0)) != expected:
            if time.monotonic() > deadline:
                return f"the running router returns {actual}, and a new one {expected}"
            time.sleep(0.5)
        return None


run_case(case)
