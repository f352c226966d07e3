"""A shard whose surviving documents violate a lost shard key serves no collection.

One follower of shard0 is down while such documents are deleted and their collections are sharded:
one has an array in the key, and one has duplicates of a unique key and of a later unique index. The
other two members then lose their disks.

Expected: the shard serves again. The duplicates stay without their unique indexes, and the document
with the array is in a file that the log names.
Got: every request failed with code 262 until both collections were dropped.
--control keeps the follower running.
"""

import re
import time

import bson
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, lose_majority

ARRAY_DOCUMENT = {"_id": 100, "hub": [1, 2]}


def read_discarded_documents(deployment):
    documents = []
    for member in deployment.sets["shard0"]:
        for path in set(re.findall(r"documents_discarded.*file=(\S+)", member.read_log())):
            with open(path, "rb") as file:
                documents += bson.decode_file_iter(file)
    return documents


def case():
    with Deployment(2, 1, request_timeout_ms=5000, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        arrays, duplicates = client.app.arrays, client.app.duplicates
        for collection in (arrays, duplicates, client.app.other):
            collection.insert_many({"_id": key, "hub": key} for key in range(100))
        arrays.insert_one(ARRAY_DOCUMENT)
        duplicates.insert_one({"_id": 100, "hub": 1})
        time.sleep(0.5)
        survivor = deployment.wait_for_members("shard0")[-1]
        if not IS_CONTROL:
            survivor.stop()
        for collection in (arrays, duplicates):
            collection.delete_one({"_id": 100})
            client.admin.command(
                "shardCollection",
                collection.full_name,
                key={"hub": 1},
                unique=collection is duplicates,
            )
            client.admin.command(
                "moveRange", collection.full_name, min={"hub": 50}, toShard="shard1"
            )
        duplicates.create_index([("hub", 1), ("label", 1)], unique=True)
        time.sleep(0.5)
        lose_majority(deployment, survivor)
        deployment.wait_for_members("shard0")

        if not call_or_none("read", client.app.other.find_one):
            return "the shard does not serve"
        for collection, count in ((arrays, 100), (duplicates, 100 if IS_CONTROL else 101)):
            for hint in collection.index_information():
                keys = sorted(document["_id"] for document in collection.find().hint(hint))
                if keys != list(range(count)):
                    return f"index {hint} of {collection.name} has {keys}"
        indexes = duplicates.index_information()
        unique_names = [name for name, index in indexes.items() if index.get("unique")]
        if len(unique_names) != (2 if IS_CONTROL else 0):
            return f"the unique indexes are {unique_names}"
        if (found := read_discarded_documents(deployment)) != [ARRAY_DOCUMENT][IS_CONTROL:]:
            return f"the discarded documents are {found}"
        duplicates.delete_one({"_id": 100})
        duplicates.create_index("hub", unique=True)
    return None


run_case(case)
