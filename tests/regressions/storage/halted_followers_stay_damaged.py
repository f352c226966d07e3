"""Three damaged members are not repaired once each follower has halted at an update.

Steps: each member has one inverted byte, each in another document. Before the scrub finds them, one
command updates the two documents that are damaged on the followers. The documents exceed 16 KiB, so
the log holds patches, for which a follower must read its own copy.

Expected (R7): every document has two intact copies, so the members repair one another.
Got: all three stay damaged, and scans fail with code 96.
--control updates two other documents.
"""

import os
import time
from pathlib import Path

from damage_support import invert_label_byte, load_documents
from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo import UpdateOne
from recovery_support import call_or_none

DOCUMENT_COUNT = 1500
DAMAGED_KEYS = (200, 600, 1000)
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "30"))


def case():
    # The cache is too small to keep an intact copy of the primary's damaged block.
    with Cluster(
        1, 1, cache_bytes="8MiB", shutdown_timeout_ms=10000, scrub_interval_ms=5000
    ) as cluster:
        _, labels = load_documents(cluster, DOCUMENT_COUNT, label_bytes=20000)
        cluster.run("start")
        parcels = cluster.connect(timeoutMS=4000).test.parcels
        time.sleep(2)
        assert len(list(parcels.find())) == DOCUMENT_COUNT
        members = cluster.wait_for_members("shard0")
        for member, key in zip(members, DAMAGED_KEYS, strict=True):
            invert_label_byte(member, labels[key])
        updated_keys = (10, 20) if IS_CONTROL else DAMAGED_KEYS[1:]
        parcels.bulk_write([UpdateOne({"_id": key}, {"$inc": {"n": 1}}) for key in updated_keys])

        def is_damage_logged():
            return any("store_damaged" in Path(node["log_file"]).read_text() for node in members)

        def count_documents():
            return call_or_none("scan", lambda: len(list(parcels.find())))

        wait_until(is_damage_logged, "store_damaged in a log", 15)
        deadline = time.monotonic() + OBSERVATION_S
        while time.monotonic() < deadline:
            time.sleep(1)
            status = cluster.run("status", check=False)
            if status.returncode == 0 and count_documents() == DOCUMENT_COUNT:
                return None
        print(status.stdout)
        return f"damage remains after {OBSERVATION_S} s; a scan returns {count_documents()}"


run_case(case)
