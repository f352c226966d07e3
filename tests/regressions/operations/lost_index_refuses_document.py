"""A lost index that cannot hold a surviving document blocks every collection of a shard (V2).

Usage: lost_index_refuses_document.py [rename] [--control]

A follower of shard0 is down while documents are deleted, and indexes that cannot hold them are
built, together with one that can. The other two members then lose their disks, and all three start.
rename: a renameCollection is running at the loss. A pause of its target's shard prolongs it.

Expected: the shard serves every document, and only the indexes that refuse one are removed.
--control omits the refused documents.
"""

import signal
import sys
from threading import Thread

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo import IndexModel
from recovery_support import call_or_none, lose_majority, wait_for_replication, wait_until_serving

IS_RENAME = "rename" in sys.argv
REFUSED_DOCUMENTS = [
    {"_id": 1, "code": 1, "tags": [0, 1], "labels": [0, 1]},
    {"_id": 2, "code": 2, "hub": [0]},
]
VALID_INDEX = IndexModel("code", unique=True)
INDEXES = [IndexModel(["tags", "labels"]), VALID_INDEX, IndexModel([("hub", "hashed")])]


def signal_members(members, signal_number):
    for member in members:
        member.process.send_signal(signal_number)


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect(retryReads=False)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("enableSharding", "archive", primaryShard="shard1")
        client.archive.parcels.insert_one({"_id": 0})
        client.app.hubs.insert_one({"_id": 0})
        parcels = client.app.parcels
        parcels.insert_many([{"_id": 0, "code": 0}, *([] if IS_CONTROL else REFUSED_DOCUMENTS)])
        primary, _, survivor = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        parcels.delete_many({"_id": {"$gt": 0}})
        parcels.create_indexes(INDEXES)
        if IS_RENAME:
            signal_members(deployment.sets["shard1"], signal.SIGSTOP)
            command = {
                "renameCollection": "app.parcels",
                "to": "archive.parcels",
                "dropTarget": True,
            }
            arguments = ("rename", lambda: client.admin.command(command))
            rename = Thread(target=call_or_none, args=arguments, daemon=True)
            rename.start()
            rename.join(timeout=2)
        lose_majority(deployment, survivor)
        signal_members(deployment.sets["shard1"], signal.SIGCONT)
        deployment.wait_for_members("shard0")
        if not wait_until_serving(client.app.hubs):
            return "the shard serves no collection"
        if IS_RENAME:
            wait_until(
                lambda: call_or_none("list", client.app.list_collection_names) == ["hubs"],
                "the rename",
            )
            parcels = client.archive.parcels
        expected = INDEXES if IS_CONTROL else [VALID_INDEX]
        names = set(parcels.index_information())
        if names != {"_id_", *(index.document["name"] for index in expected)}:
            return f"the collection has the indexes {names}"
        count = len(list(parcels.find(hint=VALID_INDEX.document["name"])))
        return None if count == (1 if IS_CONTROL else 3) else f"the index has {count} documents"


run_case(case)
