"""G2, G3, G4: a unique global index is created over duplicates, or lets in new ones, after a power
cut.

Trigger: the members of one shard lose their power (they are killed, and their restart markers are
gone). `createIndexes` is sent during the outage, and waits. The members start again with intact
disks, so nothing is lost and no operator's command is needed.

- Two documents have one value. Expected: code 11000 and no index. Got: `ok: 1`, and both documents.
- With --late-insert, all values differ, and an insert repeats one after `createIndexes` has
  succeeded. Expected: code 11000. Got: the insert succeeds.

--control restarts the same members with their markers.
"""

import concurrent.futures
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import DuplicateKeyError, OperationFailure

HAS_LATE_INSERT = "--late-insert" in sys.argv
DOCUMENT_COUNT = 50_000 if HAS_LATE_INSERT else 10


def check_unique_index():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        shipments = client.app.shipments
        client.admin.command("shardCollection", "app.shipments", key={"_id": 1})
        client.admin.command("split", "app.shipments", middle={"_id": 0})
        for key, shard in ((-1, "shard0"), (0, "shard1")):
            client.admin.command("moveChunk", "app.shipments", find={"_id": key}, to=shard)
        shipments.insert_many({"_id": key, "reference": key} for key in range(DOCUMENT_COUNT))
        duplicate = {"_id": -1, "reference": DOCUMENT_COUNT - 1}
        if not HAS_LATE_INSERT:
            shipments.insert_one(duplicate)

        for member in deployment.sets["shard1"]:
            member.stop()
            if not IS_CONTROL:
                member.remove_marker()
        index = {"key": {"reference": 1}, "name": "reference", "global": True, "unique": True}
        build = concurrent.futures.ThreadPoolExecutor().submit(
            client.app.command, "createIndexes", "shipments", indexes=[index], maxTimeMS=90_000
        )
        time.sleep(1)
        for member in deployment.sets["shard1"]:
            member.start()
        try:
            build.result()
            if HAS_LATE_INSERT:
                shipments.insert_one(duplicate)
        except DuplicateKeyError:
            return None

        def verify_index():
            try:
                reply = client.app.command("verifyGlobalIndex", "shipments", index="reference")
            except OperationFailure:
                return None
            return reply if reply["complete"] else None

        verification = wait_until(verify_index, "the index to be complete")
        holders = [item["_id"] for item in shipments.find({"reference": duplicate["reference"]})]
        if len(holders) > 1:
            return (
                f"every command succeeded, and the documents {holders} share a value of the unique "
                f"index {shipments.index_information()['reference']}; valid={verification['valid']}"
            )
        return None


run_case(check_unique_index)
