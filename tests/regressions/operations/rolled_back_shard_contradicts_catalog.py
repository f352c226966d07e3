"""A shard that recovers from a lost majority lacks catalog operations that the config service has
recorded.

One follower of shard0 is down during the operations. The other two then lose their disks.

Expected: the shard follows the catalog. Every write after the recovery is found, a listed unique
index is enforced, and `restore --shard` loads a range whose documents only the lost disks held.
Got: an idle router's inserts into a moved range or a dropped collection were acknowledged and lost,
the unique index accepted duplicates, and newer collections failed with code 262 for good.
--control keeps the follower running.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from pymongo.errors import DuplicateKeyError, PyMongoError
from recovery_support import accept_lost_entries

SHARDED_NAMES = ("donated", "received", "dropped", "copying")
NAMES = (*SHARDED_NAMES, "indexed", "rekeyed", "renamed")


def move_upper_half(client, name, shard):
    client.admin.command("moveRange", f"app.{name}", min={"hub": 50}, toShard=shard)


def create_collections(client):
    client.admin.command("enableSharding", "app", primaryShard="shard0")
    for name in SHARDED_NAMES:
        client.admin.command("shardCollection", f"app.{name}", key={"hub": 1})
    for name in NAMES:
        padding = "x" * (40_000 if name == "copying" else 0)
        client.app[name].insert_many({"_id": key, "hub": key, "p": padding} for key in range(100))
    for name in ("received", "copying"):
        move_upper_half(client, name, "shard1")


def change_catalog(client):
    move_upper_half(client, "donated", "shard1")
    move_upper_half(client, "received", "shard0")
    client.admin.command("enableSharding", "staging", primaryShard="shard1")
    client.staging.parcels.insert_many({"_id": key, "hub": key} for key in range(100))
    client.admin.command("renameCollection", "staging.parcels", to="app.dropped", dropTarget=True)
    client.app.indexed.create_index("hub", unique=True)
    client.admin.command("shardCollection", "app.rekeyed", key={"hub": 1})
    move_upper_half(client, "rekeyed", "shard1")
    client.admin.command("renameCollection", "app.renamed", to="app.archive")
    client.app.create_collection("created")


def check_collection(client, idle_client, name):
    document = {"_id": 1000, "hub": 70}
    try:
        idle_client.app[name].insert_one(document)
    except DuplicateKeyError:
        return None if name == "indexed" else "an insert is refused as a duplicate"
    if name == "indexed":
        return "the listed unique index accepted a duplicate"
    if client.app[name].find_one(document) is None:
        return "an insert that was acknowledged after the recovery is not found"
    count = len(list(client.app[name].find()))
    expected_count = 1 if name in ("created", "renamed") else 101
    return count != expected_count and f"{count} documents, expected {expected_count}"


def case():
    settings = {"balancer_enabled": False, "migration_bytes_per_second": "2MiB"}
    with Deployment(2, 2, request_timeout_ms=3000, **settings) as deployment:
        client, idle_client = deployment.connect(0), deployment.connect(1, retryWrites=False)
        create_collections(client)
        for name in NAMES:
            idle_client.app[name].find_one()
        directory = os.path.join(deployment.root, "backup")
        run_waybill("backup", *deployment.target_arguments, "--output", directory)
        *lost_members, survivor = deployment.wait_for_members("shard0")
        # The survivor has a part of this copy.
        move = ThreadPoolExecutor().submit(move_upper_half, client, "copying", "shard0")
        time.sleep(0.5)
        if not IS_CONTROL:
            survivor.stop()
        move.result()
        change_catalog(client)
        time.sleep(1)
        for member in [survivor, *lost_members]:
            member.stop()
        for member in lost_members:
            member.remove_data()
            member.remove_marker()
        for member in [survivor, *lost_members]:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        client.app.donated.find_one({"hub": 1})
        restore = run_waybill(
            "restore",
            *deployment.target_arguments,
            *("--input", directory, "--shard", "shard0"),
            check=False,
        )
        print(f"restore exits with {restore.returncode}: {restore.stdout} {restore.stderr}")
        if not IS_CONTROL:
            # No backup has this collection, whose creation the shard has lost.
            assert "app.created is not restored" in restore.stdout
            deployment.run("accept-loss", "shard0", "--ranges", "--yes")
        failures = []
        for name in (*NAMES, "archive", "created"):
            try:
                failure = check_collection(client, idle_client, name)
            except PyMongoError as error:
                failure = str(error)[:100]
            if failure:
                failures.append(f"{name}: {failure}")
        if failures:
            return "; ".join(failures)
        for name in ("donated", "rekeyed"):
            move_upper_half(client, name, "shard0")
            if (count := client.app[name].count_documents({})) != 101:
                return f"{name} has {count} documents after its range has moved back"
    return None


run_case(case)
