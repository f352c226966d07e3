"""`recover-config --discard`, which the command's own error advises, also drops an intact
collection of the same name.

Steps: app.items moves from shard0 to shard1 and is renamed to app.items_old. A new app.items is
created on shard0. Then the config service and shard1 are lost. shard0 still knows the first
incarnation, without ranges, under its former name.

Expected (V6): the new app.items, all of which is on the surviving shard0, is recovered.
Got: the command fails with "the ranges of app.items ... have a gap ... pass --discard app.items if
... a shard is lost too". With that option, the only way to go on, it drops both incarnations and
exits with 0.

--control creates the first collection on shard1, so shard0 has no record of it.
"""

import os
import re
import shutil
import tomllib

from bson import MinKey
from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT = 1000


def erase_member(cluster, member):
    with open(os.path.join(cluster.directory, "run", f"{member['name']}.toml"), "rb") as file:
        settings = tomllib.load(file)
    cluster.kill_node(member)
    marker_directory = settings.get("marker_directory", f"/dev/shm/waybill-{os.geteuid()}")
    os.remove(os.path.join(marker_directory, settings["cluster_id"], member["name"]))
    shutil.rmtree(member["data_directory"])


def case():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        hosts = {
            shard["_id"]: shard["host"] for shard in client.admin.command("listShards")["shards"]
        }
        first_database = "other" if IS_CONTROL else "app"
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("enableSharding", "other", primaryShard="shard1")
        client.admin.command("shardCollection", f"{first_database}.items", key={"_id": 1})
        client[first_database].items.insert_one({"_id": 1})
        client.admin.command(
            "moveRange", f"{first_database}.items", min={"_id": MinKey()}, toShard="shard1"
        )
        client[first_database].items.rename("items_old")
        client.app.items.insert_many({"_id": index} for index in range(DOCUMENT_COUNT))
        assert list(client.app.command("collStats", "items")["shards"]) == ["shard0"]

        nodes = cluster.list_nodes()
        for node in nodes:
            if node["name"].startswith(("config", "shard1")):
                erase_member(cluster, node)
        for node in nodes:
            if node["name"].startswith("config"):
                cluster.run("start-node", node["name"], check=False)
        arguments = ["--yes", "--shard", hosts["shard0"]]
        recovery = cluster.run("recover-config", *arguments, check=False)
        print(recovery.returncode, recovery.stdout, recovery.stderr)
        if recovery.returncode != 0:
            advised_name = re.search(r"--discard (\S+)", recovery.stderr).group(1)
            recovery = cluster.run("recover-config", *arguments, "--discard", advised_name)
            print(recovery.returncode, recovery.stdout, recovery.stderr)
        cluster.run("stop-node", "router-0")
        cluster.run("start-node", "router-0")
        count = cluster.connect().app.items.count_documents({})
        if count != DOCUMENT_COUNT:
            return (
                f"app.items has {count} of {DOCUMENT_COUNT} documents, although its only shard "
                "survived"
            )


run_case(case)
