"""An updateMany that is slow on each document runs while its own ranges move away and back.

Expected: it completes, changes and counts each document once, and does not restore the document
that is deleted on the other shard meanwhile. --control moves no range.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case

INDEX_KEY_COUNT = 60_000
EARLIER_WRITE_COUNT = 10


def case():
    settings = {"balancer_enabled": "false", "request_timeout_ms": 30_000}
    with Cluster(shard_count=2, router_count=1, **settings) as cluster:
        client = cluster.connect(retryWrites=False)
        update = {"$set": {"tags": list(range(INDEX_KEY_COUNT))}, "$inc": {"version": 1}}

        def move_range(parcels, key, shard):
            if not IS_CONTROL:
                client.admin.command("moveChunk", parcels.full_name, find={"_id": key}, to=shard)

        def create_parcels(name, keys):
            parcels = client.tracking[name]
            client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
            move_range(parcels, 0, "shard0")
            for key in (10, 20):
                client.admin.command("split", parcels.full_name, middle={"_id": key})
            parcels.insert_many({"_id": key, "version": 0} for key in keys)
            return parcels

        with ThreadPoolExecutor(EARLIER_WRITE_COUNT + 1) as executor:
            keys = [0, 1, 20, 21]
            parcels = create_parcels("counted", keys)
            parcels.create_index("tags")
            result = executor.submit(parcels.update_many, {}, update)
            for shard in itertools.cycle(["shard1", "shard0"]):
                if result.done():
                    break
                move_range(parcels, 10, shard)
                time.sleep(0.01)
            if result.exception():
                return f"updateMany failed with {result.exception()}"
            counts = [result.result().matched_count, result.result().modified_count]
            versions = [parcel["version"] for parcel in parcels.find({}, ["version"])]
            if counts != [len(keys)] * 2 or versions != [1] * len(keys):
                return f"the counts are {counts} and the versions {versions}"

            # Large writes run one at a time, so these delay the next one during its preparation.
            manifests = create_parcels("manifests", range(EARLIER_WRITE_COUNT))
            manifests.create_index("tags")
            # Without an index, a range is removed whole, and not under its documents' locks.
            parcels = create_parcels("deleted", [0])
            for key in range(EARLIER_WRITE_COUNT):
                executor.submit(manifests.update_one, {"_id": key}, update)
            time.sleep(0.3)
            result = executor.submit(parcels.update_many, {}, update)
            time.sleep(0.1)
            move_range(parcels, 0, "shard1")
            assert parcels.delete_one({"_id": 0}).deleted_count == 1
            move_range(parcels, 0, "shard0")
            print(f"the update outlasted the moves: {not result.done()}")
            result.result()
        return "the deleted document exists" if parcels.count_documents({}) else None


run_case(case)
