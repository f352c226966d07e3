"""The config members return on older copies of their disks, which no shard they list can refute.

While the shard is stopped, a user is created, a range is split and the balancer is stopped. With
--first-shard, the copies are instead from before the first addShard. With --no-collection, they
are too, and the cluster has a user and a shard but no collection.
Expected: a change that was acknowledged is present, or the config service refuses to answer.
Got: each of the changes was acknowledged and is gone.
--control reboots the config members on their current disks.
"""

import sys
from functools import partial

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure
from recovery_support import (
    EXCEEDED_TIME_LIMIT,
    call_or_none,
    reboot_set,
    restart_router,
    restore_data,
    save_data,
    start_unregistered_shard,
)


def read_catalog(read, refusal="catalog is outdated"):
    """Returns the result of `read`, or None once the service fails it with `refusal`."""

    def try_read():
        try:
            return [read()]
        except OperationFailure as error:
            print(error)
            return [None] if refusal in str(error) else None

    return wait_until(try_read, "an answer of the config service")[0]


def roll_back_config(deployment):
    reboot_set(deployment, "config", (lambda member: None) if IS_CONTROL else restore_data)


def lose_first_shard():
    with Deployment(0, 1, request_timeout_ms=2000) as deployment:
        reboot_set(deployment, "config", save_data)
        deployment.run("accept-loss", "config", "--yes")
        client = deployment.connect()
        shard = start_unregistered_shard(deployment, "shard0")
        wait_until(
            lambda: call_or_none("addShard", lambda: client.admin.command("addShard", shard)),
            "addShard",
        )
        wait_until(
            lambda: call_or_none("insert", lambda: client.test.parcels.insert_one({})), "an insert"
        )
        roll_back_config(deployment)
        client = restart_router(deployment)
        if read_catalog(lambda: client.admin.command("listShards")["shards"]) == []:
            return "addShard was acknowledged and is lost"
        return None


def lose_changes_without_collection():
    with Deployment(0, 1, request_timeout_ms=2000) as deployment:
        reboot_set(deployment, "config", save_data)
        deployment.run("accept-loss", "config", "--yes", check=False)
        admin = deployment.connect().admin
        shard = start_unregistered_shard(deployment, "shard0")
        for command in ({"createUser": "clerk", "pwd": "secret", "roles": []}, {"addShard": shard}):
            wait_until(partial(call_or_none, "command", partial(admin.command, command)), command)
        roll_back_config(deployment)
        admin = restart_router(deployment).admin
        if read_catalog(lambda: admin.command("listShards")["shards"], "accept-loss config") == []:
            return "createUser and addShard were acknowledged and are lost"
        if not IS_CONTROL:
            status = deployment.run("status", check=False)
            assert "accept-loss config" in status.stderr, status
        return None


def lose_changes():
    with Deployment(1, 1, request_timeout_ms=2000) as deployment:
        client = deployment.connect()
        admin = client.admin
        wait_until(
            lambda: call_or_none(
                "shardCollection",
                lambda: admin.command("shardCollection", "test.parcels", key={"_id": 1}),
            ),
            "shardCollection",
        )
        reboot_set(deployment, "config", save_data)
        wait_until(lambda: call_or_none("list", client.test.list_collection_names), "the catalog")
        for member in deployment.sets["shard0"]:
            member.stop()
        changes = [
            (
                {"createUser": "clerk", "pwd": "secret", "roles": []},
                lambda: bool(admin.command("usersInfo", "clerk")["users"]),
            ),
            (
                {"split": "test.parcels", "middle": {"_id": 5}},
                lambda: client.config.chunks.count_documents({}) == 2,
            ),
            ({"balancerStop": 1}, lambda: admin.command("balancerStatus")["mode"] == "off"),
        ]
        acknowledged_changes = []
        for command, is_present in changes:
            try:
                admin.command(command)
                acknowledged_changes.append((command, is_present))
            except OperationFailure as error:
                print(f"{command}: {error}")
                assert error.code == EXCEEDED_TIME_LIMIT, error
        roll_back_config(deployment)
        for member in deployment.sets["shard0"]:
            member.start()
        # The router has cached the user and the ranges.
        restart_router(deployment)
        return "; ".join(
            f"{next(iter(command))} was acknowledged and is lost"
            for command, is_present in acknowledged_changes
            if read_catalog(is_present) is False
        )


if "--no-collection" in sys.argv:
    run_case(lose_changes_without_collection)
else:
    run_case(lose_first_shard if "--first-shard" in sys.argv else lose_changes)
