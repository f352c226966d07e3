"""Scans and indexes during and after a rolling upgrade from the previous release.

Expected: a cursor whose member stops continues on a member of either release, in order and with
each document once. An index on `owner.$id` can be built at any time. Under a
hashed `_id`, members of both releases maintain the order of `_id`.
"""

import os
import signal

from harness import WAYBILL, Cluster, run_case, wait_until

DOCUMENT_COUNT = 300
ALL_IDS = list(range(DOCUMENT_COUNT))


def restart_node(cluster, name, binary):
    cluster.kill_node(cluster.get_node(name))
    cluster.run("start-node", name, binary=binary)


def make_primary(cluster, name):
    """Pauses the other follower, so that the step-down selects `name`."""

    def is_primary():
        primary, *followers = cluster.wait_for_members("shard0")
        if primary["name"] == name:
            return True
        other = next(node for node in followers if node["name"] != name)
        cluster.send_signal(other, signal.SIGSTOP)
        cluster.connect().test.writes.insert_one({})
        cluster.run("step-down", "shard0", check=False)
        cluster.send_signal(other, signal.SIGCONT)
        return False

    wait_until(is_primary, f"{name} to be the primary")


def count_examined_documents(database):
    page = {"find": "hashed", "filter": {"_id": {"$gt": 100}}, "sort": {"_id": 1}, "limit": 10}
    reply = database.command("explain", page, verbosity="executionStats")
    return reply["executionStats"]["totalDocsExamined"]


def check_upgrade():
    with Cluster(shard_count=1, router_count=1, binary=os.environ["WAYBILL_PREVIOUS"]) as cluster:
        client = cluster.connect()
        database = client.test
        client.admin.command("shardCollection", "test.parts", key={"file": 1, "part": 1})
        client.admin.command("shardCollection", "test.hashed", key={"_id": "hashed"})
        database.parts.create_index("rank")
        database.parts.insert_many(
            {"_id": key, "file": 1, "part": key, "rank": key} for key in ALL_IDS
        )
        database.hashed.insert_many({"_id": key} for key in ALL_IDS[::2])
        names = [node["name"] for node in cluster.list_nodes()]
        old_names = ["shard0-1", "shard0-2"]
        for name in names:
            if name not in old_names:
                restart_node(cluster, name, WAYBILL)
        cluster.binary = WAYBILL
        database = cluster.connect().test

        database.parts.create_index("owner.$id")
        database.hashed.create_index("_id")

        cursors = []
        for primary in ["shard0-1", "shard0-0"]:
            make_primary(cluster, primary)
            for query, field in [({"file": 1}, "part"), ({"rank": {"$gte": 0}}, "rank")]:
                cursor = database.parts.find(query, sort=[(field, -1)], batch_size=10)
                cursors.append(([next(cursor)["_id"] for _ in range(25)], cursor))
        make_primary(cluster, "shard0-1")
        restart_node(cluster, "shard0-0", WAYBILL)
        for ids, cursor in cursors:
            if ids + [document["_id"] for document in cursor] != ALL_IDS[::-1]:
                return "a scan that an old member continued has other results"
        database.hashed.insert_many({"_id": key} for key in ALL_IDS[1::2])

        for name in old_names:
            cluster.wait_for_members("shard0")
            restart_node(cluster, name, WAYBILL)
        cluster.wait_for_members("shard0")
        if [document["_id"] for document in database.hashed.find().sort("_id")] != ALL_IDS:
            return "the order of _id lacks documents"
        if count_examined_documents(database) > 20:
            return "a page by _id examined the collection"


run_case(check_upgrade)
