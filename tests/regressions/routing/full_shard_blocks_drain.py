"""The balancer uses the shards that have space while another shard's disk is full.

Usage: full_shard_blocks_drain.py [balance|zone] [--control]

shard1 owns all of a sharded collection, and shard2 is empty and healthy. The disks of shard0 have
less than the reserve free, so it refuses incoming moves.
Without an argument (C14): `removeShard` of shard1 completes.
`balance` (C12): shard2 receives a part of the collection.
`zone` (Z8): a range whose zone has shard0 and shard2 leaves shard1.
--control leaves the disks of shard0 empty. Needs root, unshare and mount.
"""

import os
import subprocess
import sys

from bson import MaxKey, MinKey
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError

DISK_MIB, FREE_MIB = 256, 48
TIMEOUT_S = 60
OUT_OF_DISK_SPACE = 14031


def enter_mount_namespace():
    if os.environ.get("IS_IN_NAMESPACE") != "1":
        os.environ["IS_IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv])


def fill_disk(directory):
    status = os.statvfs(directory)
    with open(os.path.join(directory, "filler"), "wb") as filler:
        byte_count = status.f_bavail * status.f_frsize - FREE_MIB * 2**20
        os.posix_fallocate(filler.fileno(), 0, byte_count)


def is_insert_refused(collection):
    try:
        collection.insert_one({})
    except PyMongoError as error:
        return error.code == OUT_OF_DISK_SPACE
    return False


def count_by_shard(database):
    shards = database.command("collStats", "parcels")["shards"]
    return {name: statistics["count"] for name, statistics in shards.items()}


def start_work(client):
    """Returns the goal's description and its test."""
    admin, database = client.admin, client.ravelo
    if "balance" in sys.argv:
        return "shard2 has no documents", lambda: count_by_shard(database).get("shard2")
    if "zone" in sys.argv:
        for shard_name in ("shard0", "shard2"):
            admin.command("addShardToZone", shard_name, zone="eu")
        bounds = {"min": {"_id": MinKey()}, "max": {"_id": MaxKey()}}
        admin.command("updateZoneKeyRange", "ravelo.parcels", zone="eu", **bounds)
        return "the range is outside its zone", lambda: "shard1" not in count_by_shard(database)
    return (
        "removeShard is ongoing",
        lambda: admin.command("removeShard", "shard1")["state"] == "completed",
    )


def observe_balancer(deployment, disks):
    client = deployment.connect(retryWrites=False)
    client.admin.command("enableSharding", "ravelo", primaryShard="shard1")
    client.admin.command("enableSharding", "scans", primaryShard="shard0")
    client.admin.command("shardCollection", "ravelo.parcels", key={"_id": 1})
    client.ravelo.parcels.insert_many([{"_id": key, "label": "x" * 1000} for key in range(6000)])
    client.scans.images.insert_one({})
    if not IS_CONTROL:
        for disk in disks:
            fill_disk(disk)
        wait_until(lambda: is_insert_refused(client.scans.images), "shard0 to refuse inserts")
    description, is_done = start_work(client)
    client.admin.command("balancerStart")
    try:
        wait_until(is_done, description, TIMEOUT_S)
    except TimeoutError:
        moves = [entry["details"] for entry in client.config.changelog.find()]
        return (
            f"after {TIMEOUT_S} s {description}, with the counts {count_by_shard(client.ravelo)}; "
            f"{len(moves)} moves were tried, to {sorted({move['to'] for move in moves})}"
        )
    return None


def run_with_small_disks():
    deployment = Deployment(3, 1, balancer_enabled=False, log_window_bytes="16MiB")
    disks = [os.path.join(deployment.root, f"disk{index}") for index in range(3)]
    for member, disk in zip(deployment.sets["shard0"], disks, strict=False):
        os.mkdir(disk)
        options = f"size={DISK_MIB}m"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "disk", disk], check=True)
        member.data_directory = os.path.join(disk, member.name)
    with deployment:
        try:
            return observe_balancer(deployment, disks)
        finally:
            subprocess.run(["umount", "--lazy", *disks], check=True)


enter_mount_namespace()
run_case(run_with_small_disks)
