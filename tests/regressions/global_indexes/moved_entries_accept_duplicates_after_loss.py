"""G2, G3: a shard that holds only entries of a unique global index loses two disks, and continues
from an outdated third with accept-loss. No document is lost. The operator removes that shard
while the index is being rebuilt.

Expected ("After a loss" in global_indexes.md): writes of the values that it indexed fail until the
rebuild has ended, so no duplicate arises.
Got: the entries' ranges move, and their new owner accepts values that other documents have.
--control omits removeShard.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from recovery_support import reboot_set, wait_for_consent_or_election, wait_for_replication

# The rebuild reads the documents in key order, so these delay it.
FILLER_COUNT = 16_000
BARCODES_PER_DOCUMENT = 25
LATE_KEYS = range(FILLER_COUNT, FILLER_COUNT + 20)


def try_duplicate(database, key):
    document = {"_id": -key, "barcodes": [f"late{key}"]}
    try:
        return database.command("insert", "pallets", documents=[document], maxTimeMS=300)["n"]
    except PyMongoError:
        return 0


def check_uniqueness():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect(retryWrites=False)
        database = client.ravelo
        client.admin.command("enableSharding", "ravelo", primaryShard="shard0")
        client.admin.command("shardCollection", "ravelo.pallets", key={"_id": 1})
        database.pallets.insert_many(
            {"_id": key, "barcodes": [key * 100 + index for index in range(BARCODES_PER_DOCUMENT)]}
            for key in range(FILLER_COUNT)
        )
        database.pallets.create_index("barcodes", name="barcodes", unique=True, **{"global": True})
        survivor = deployment.wait_for_members("shard1")[1]
        wait_for_replication(deployment, deployment.wait_for_members("shard1")[0], survivor)
        survivor.stop()
        database.pallets.insert_many({"_id": key, "barcodes": [f"late{key}"]} for key in LATE_KEYS)

        reboot_set(deployment, "shard1", lambda member: member is survivor or member.remove_data())
        assert wait_for_consent_or_election(deployment, "shard1"), "shard1 needed no consent"
        deployment.run("accept-loss", "shard1", "--yes")
        if not IS_CONTROL:
            client.admin.command("removeShard", "shard1")
        deadline = time.monotonic() + 15
        with ThreadPoolExecutor(len(LATE_KEYS)) as pool:
            while time.monotonic() < deadline:
                if sum(pool.map(lambda key: try_duplicate(database, key), LATE_KEYS)):
                    break
                time.sleep(0.1)

        def verify_complete_index():
            reply = database.command("verifyGlobalIndex", "pallets", index="barcodes")
            return reply if reply["complete"] else None

        verification = wait_until(verify_complete_index, "the rebuild", 90)
        duplicate_count = database.pallets.count_documents({"_id": {"$lt": 0}})
        if duplicate_count == 0:
            return None
        return (
            f"{duplicate_count} duplicates were inserted; verifyGlobalIndex has "
            f"valid={verification['valid']}"
        )


run_case(check_uniqueness)
