"""A shard's repair removes a unique index because of documents in a range that it has donated (Q6).

A follower of shard0 is down while a collection is sharded, a range with a duplicate moves to
shard1, the duplicate is deleted there, and a unique index is built. The other two members lose
their disks. No owned document violates the index. Expected: the index stays.
--control shards the collection before the follower stops.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import DuplicateKeyError
from recovery_support import lose_majority


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        parcels.insert_many({"_id": key, "hub": key, "code": 0} for key in range(100))
        parcels.insert_one({"_id": 1000, "hub": 70, "code": 0})
        if IS_CONTROL:
            client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        time.sleep(1)
        survivor = deployment.wait_for_members("shard0")[2]
        survivor.stop()
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard1")
        parcels.delete_one({"_id": 1000, "hub": 70})
        parcels.create_index([("hub", 1), ("code", 1)], unique=True)
        lose_majority(deployment, survivor)
        deployment.wait_for_members("shard0")
        assert parcels.count_documents({}) == 100
        try:
            parcels.insert_one({"_id": 1001, "hub": 70, "code": 0})
        except DuplicateKeyError:
            return None
        return f"shard1 accepted a duplicate; indexes={list(parcels.index_information())}"


run_case(case)
