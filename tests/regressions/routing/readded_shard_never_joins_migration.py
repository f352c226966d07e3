"""A shard that addShard has accepted must be able to receive and give up ranges.

shard1 stops while it receives its first range. removeShard completes after the config service has
waited a minute for it. Its members start again with their data, and addShard adds it again.

Expected: addShard refuses the shard, or moveRange to it succeeds.
Got: addShard succeeds, but every migration is refused "because migration N is undecided". The shard
still holds the old migration, which the config service has forgotten.
--control lets the migration finish and moves the range back before shard1 stops.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import OperationFailure, PyMongoError


def move_range(client, shard_name, timeout_ms):
    try:
        client.admin.command(
            "moveRange", "test.shipments", min={"_id": 0}, toShard=shard_name, maxTimeMS=timeout_ms
        )
        return None
    except PyMongoError as error:
        return error


def add_shard_again():
    with Cluster(2, 1, balancer_enabled="false", migration_bytes_per_second="1MiB") as cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.admin.command("shardCollection", "test.shipments", key={"_id": 1})
        client.test.shipments.insert_many(
            {"_id": index, "payload": "x" * 1000} for index in range(3000)
        )
        address = client.config.shards.find_one({"_id": "shard1"})["host"]
        members = cluster.wait_for_members("shard1")
        if IS_CONTROL:
            if error := move_range(client, "shard1", 20_000) or move_range(
                client, "shard0", 20_000
            ):
                raise error
        else:
            threading.Thread(target=move_range, args=(client, "shard1", 1500)).start()
            time.sleep(1)
        for member in members:
            cluster.kill_node(member)
        wait_until(
            lambda: (
                time.sleep(0.5)
                or client.admin.command("removeShard", "shard1")["state"] == "completed"
            ),
            "removeShard",
            100,
        )
        for member in members:
            cluster.start_node(member)
        cluster.wait_for_members("shard1")
        try:
            client.admin.command("addShard", address)
        except OperationFailure:
            return None
        if (error := move_range(client, "shard1", 12_000)) is None:
            return None
        with open(cluster.wait_for_members("shard1")[0]["log_file"]) as log:
            failures = [line.strip() for line in log if "migration_failed" in line]
        return (
            f"moveRange to the added shard failed with {error.details['errmsg']}; {len(failures)} "
            f"migrations failed, the last: {failures[-1:]}"
        )


run_case(add_shard_again)
