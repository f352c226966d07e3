"""M11, T1: addShard accepts the former members of a shard that was reset and then removed, if it
precedes their retirement. The config service then retires its own shard, takes that for proof of an
outdated catalog, and refuses every command for good. --control empties their disks first.
"""

import random
import time

from archive_support import remove_shard
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from recovery_support import format_shard

ATTEMPT_COUNT = 1 if IS_CONTROL else 6


def add_shard(client, argument):
    """Returns False if the config service has refused the set."""
    for _ in range(100):
        try:
            return bool(client.admin.command("addShard", argument))
        except PyMongoError as error:
            if "cannot reach" not in str(error):
                print("addShard:", str(error)[:150])
                return False
            time.sleep(0.02)
    return False


def run_attempt():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.app.parcels.insert_one({"_id": 0})
        former_members, argument = deployment.sets["shard1"], format_shard(deployment, "shard1")
        for member in former_members:
            member.stop()
        successors = [deployment.add_member("shard1", f"shard1-{index}") for index in [3, 4, 5]]
        deployment.sets["shard1"] = successors
        for member in successors:
            member.members = deployment.format_members("shard1")
            member.start()
        wait_until(lambda: all("node_started" in node.read_log() for node in successors), "starts")
        deployment.run(
            "reset-shard",
            "shard1",
            "--yes",
            "--former-members-stopped",
            "--with",
            successors[0].members,
        )
        remove_shard(client, "shard1")
        for member in successors:
            member.stop()
        # Varies the phase of the config service's attempts to retire the former set.
        time.sleep(random.random())
        # The former hosts have been repaired, and are to be a shard again.
        for member in former_members:
            if IS_CONTROL:
                member.remove_data()
                member.remove_marker()
            member.start()
        if not add_shard(client, argument):
            return None
        try:
            # Each change of the catalog is sent to the shards.
            for index in range(20):
                client.app.create_collection(f"depots{index}")
                time.sleep(0.4)
        except PyMongoError as error:
            return str(error)[:200]


def check_catalog():
    return next(filter(None, (run_attempt() for _ in range(ATTEMPT_COUNT))), None)


run_case(check_catalog)
