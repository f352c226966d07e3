"""A halted follower's repair must include the changes of the keys that the primary cannot read.

Steps: as in halted_followers_stay_damaged.py. After the followers have halted, and before the
primary finds its own damage, the documents behind the primary's damaged one are patched, replaced
by large ones, deleted and inserted.

Expected (R7): the members repair one another, are equal, and hold every change.
--control updates two undamaged documents first, so that no follower halts.
"""

import os
import time

from damage_support import invert_label_byte, load_documents
from harness import IS_CONTROL, Cluster, run_case, run_waybill
from pymongo import DeleteOne, InsertOne, ReplaceOne, UpdateOne
from recovery_support import call_or_none

DOCUMENT_COUNT = 1500
DAMAGED_KEYS = (200, 600, 1000)


def case():
    with Cluster(
        1, 1, cache_bytes="8MiB", shutdown_timeout_ms=10000, scrub_interval_ms=3600000
    ) as cluster:
        _, labels = load_documents(cluster, DOCUMENT_COUNT, label_bytes=20000)
        expected = {key: {"_id": key, "label": label} for key, label in enumerate(labels)}
        cluster.run("start")
        parcels = cluster.connect(timeoutMS=10000).test.parcels
        # The compaction that follows the start would replace the damaged files.
        time.sleep(2)
        assert len(list(parcels.find())) == DOCUMENT_COUNT
        members = cluster.wait_for_members("shard0")
        for member, key in zip(members, DAMAGED_KEYS, strict=True):
            invert_label_byte(member, labels[key])

        writes = []
        for key in (*((10, 20) if IS_CONTROL else DAMAGED_KEYS[1:]), 203, 204, 203):
            writes.append(UpdateOne({"_id": key}, {"$inc": {"n": 1}}))
            expected[key]["n"] = expected[key].get("n", 0) + 1
        expected[205] = {"_id": 205, "label": os.urandom(600000)}
        writes.append(ReplaceOne({"_id": 205}, dict(expected[205])))
        expected[205]["n"] = 1
        writes.append(UpdateOne({"_id": 205}, {"$inc": {"n": 1}}))
        del expected[206]
        writes.append(DeleteOne({"_id": 206}))
        expected[206.5] = {"_id": 206.5}
        writes.append(InsertOne({"_id": 206.5}))
        parcels.bulk_write(writes)

        def has_expected_documents():
            return {document["_id"]: document for document in parcels.find()} == expected

        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            is_expected = call_or_none("scan", has_expected_documents)
            if is_expected is False:
                return "a scan returns other documents than those that were written"
            if is_expected and cluster.run("status", check=False).returncode == 0:
                comparison = run_waybill(
                    "compare-members", "--directory", cluster.directory, check=False
                )
                print(comparison.stdout, comparison.stderr)
                if comparison.returncode == 0:
                    return None
            time.sleep(1)
        return "the members are damaged or differ after 60 s"


run_case(case)
