"""Catalog commands, batches and streams beside a shard's lost ranges.

Expected: a batch without a txnNumber reports which writes failed, and shardCollection is
refused. An index build, a rename and a drop succeed, and the restore then loads large documents
under the new name and index. It emits no change event, and `cluster status` names the loss until
then.
"""

import os

from archive_support import take_backup
from deployment import Deployment
from harness import run_case
from pymongo.errors import BulkWriteError
from recovery_support import RANGE_LOST_CODE, is_refused_as_lost, reset_shard, restore_shard


def find_refused_keys(parcels, keys):
    try:
        parcels.insert_many([{"_id": key} for key in keys], ordered=False)
    except BulkWriteError as error:
        errors = error.details["writeErrors"]
        return [keys[entry["index"]] for entry in errors if entry["code"] == RANGE_LOST_CODE]
    return []


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect(retryWrites=False)
        app = client.app
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.admin.command("moveRange", "app.parcels", min={"_id": 50}, toShard="shard1")
        app.parcels.insert_many({"_id": key} for key in range(100))
        app.scratch.insert_one({})
        labels = [
            {"_id": key, "hub": key, "image": os.urandom(size)}
            for key, size in enumerate([10, 15 << 20, 100_000, 10, 1 << 20, 300_000])
        ]
        app.labels.insert_many(labels)
        backup = take_backup(deployment)
        reset_shard(deployment, "shard0")

        if (keys := find_refused_keys(app.parcels, [-1, 100, -2, 101])) != [-1, -2]:
            return f"the batch reports the keys {keys} as lost"
        if app.parcels.count_documents({"_id": {"$gte": 50}}) != 52:
            return "the batch's writes to the other shard are missing"
        if not is_refused_as_lost(
            lambda: client.admin.command("shardCollection", "app.labels", key={"hub": 1})
        ):
            return "a collection with a lost range was sharded"
        app.labels.create_index("hub", unique=True)
        app.labels.rename("images")
        app.scratch.drop()
        status = deployment.run("status", check=False)
        if status.returncode != 1 or "accept-loss shard0" not in status.stdout + status.stderr:
            return f"cluster status does not name the loss: {status.stdout}{status.stderr}"

        with app.watch() as stream:
            if restore_shard(deployment, "shard0", backup).returncode != 0:
                return "the restore fails"
            app.parcels.insert_one({"_id": -1})
            if (key := stream.next()["documentKey"]) != {"_id": -1}:
                return f"the stream reports the loaded document {key}"
        if list(app.images.find(hint="hub_1", sort=[("hub", 1)])) != labels:
            return "the renamed collection differs from its backup"
        if app.parcels.estimated_document_count() != 103:
            return f"app.parcels has {app.parcels.estimated_document_count()} of 103 documents"
        return deployment.run("status", check=False).returncode != 0 and "the status is not clean"


run_case(case)
