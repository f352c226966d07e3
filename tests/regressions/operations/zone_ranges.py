"""Pins a key range to a zone with MongoDB's commands.

Expected: MongoDB's error codes; the balancer moves the range; and the range stays pinned through a
rename, recover-config and a restore, but not through a drop.
"""

import os

from bson import MaxKey, MinKey
from deployment import Deployment
from harness import run_case, run_waybill, wait_until
from pymongo.errors import OperationFailure
from recovery_support import format_shard, reboot_set, remove_data, restart_router

LOW, HIGH = {"region": "eu", "_id": MinKey()}, {"region": "ev", "_id": MinKey()}


def get_code(admin, *arguments, **fields):
    try:
        admin.command(*arguments, **fields)
    except OperationFailure as error:
        return error.code
    return 0


def list_tags(client):
    return [(tag["ns"], tag["min"], tag["max"], tag["tag"]) for tag in client.config.tags.find()]


def count_on_shard(collection, shard_name):
    return (
        collection.database.command("collStats", collection.name)["shards"]
        .get(shard_name, {})
        .get("count")
    )


def case():
    with Deployment(2, 1) as deployment:
        client = deployment.connect()
        admin, items = client.admin, client.app.items
        admin.command("enableSharding", "app", primaryShard="shard0")
        items.insert_many({"region": region} for region in ["asia", "eu", "eu", "us"] * 10)
        bounds = {"min": {"region": "eu"}, "max": {"region": "ev"}}
        assert get_code(admin, "updateZoneKeyRange", "app.missing", **bounds, zone="eu") == 118
        admin.command("shardCollection", "app.items", key={"region": 1, "_id": 1})
        assert get_code(admin, "updateZoneKeyRange", "app.items", **bounds, zone="eu") == 177
        assert get_code(admin, "addShardToZone", "shard9", zone="eu") == 70
        admin.command("addShardToZone", "shard1", zone="eu")
        admin.command("updateZoneKeyRange", "app.items", **bounds, zone="eu")
        for fields, code in [
            ({"min": LOW, "max": {"region": MaxKey()}, "zone": "eu"}, 178),
            ({"min": {"_id": 1}, "max": {"_id": 2}, "zone": "eu"}, 61),
            ({"min": HIGH, "max": LOW, "zone": "eu"}, 2),
            (bounds, 2),
        ]:
            assert get_code(admin, "updateZoneKeyRange", "app.items", **fields) == code, fields
        assert get_code(admin, "removeShardFromZone", "shard1", zone="eu") == 192
        assert get_code(admin, "removeShard", "shard1") == 192
        assert [shard.get("tags") for shard in client.config.shards.find()] == [None, ["eu"]]
        wait_until(lambda: count_on_shard(items, "shard1") == 20, "the move into the zone")
        assert count_on_shard(items, "shard0") == 20

        items.rename("parcels")
        assert list_tags(client) == [("app.parcels", LOW, HIGH, "eu")]
        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        shards = [f"--shard={format_shard(deployment, name)}" for name in deployment.shard_names]
        deployment.run("recover-config", *shards, "--yes")
        client = restart_router(deployment)
        admin = client.admin
        assert list_tags(client) == [("app.parcels", LOW, HIGH, "eu")]
        backup = os.path.join(deployment.root, "backup")
        run_waybill("backup", *deployment.target_arguments, "--output", backup)
        client.drop_database("app")
        assert list_tags(client) == []
        run_waybill("restore", *deployment.target_arguments, "--input", backup)
        assert list_tags(client) == [("app.parcels", LOW, HIGH, "eu")]
        admin.command("updateZoneKeyRange", "app.parcels", **bounds, zone=None)
        admin.command("removeShardFromZone", "shard1", zone="eu")


run_case(case)
