"""updateMany and deleteMany must complete if only the primary is damaged.

Usage: multi_write_on_damaged_primary.py update|delete [--control]

Steps: one byte of a document in the middle of the primary's table files is inverted. The command
has written the documents before it when it meets the damage.

Expected: the primary hands over, and the command changes and counts every document once.
--control damages nothing.
"""

import sys
import time
from pathlib import Path

from damage_support import DOCUMENT_COUNT, invert_label_byte, load_documents
from harness import IS_CONTROL, Cluster, run_case


def case():
    with Cluster(1, 1, cache_bytes="8MiB", shutdown_timeout_ms=10000) as cluster:
        _, labels = load_documents(cluster, label_bytes=8000)
        cluster.run("start")
        parcels = cluster.connect().test.parcels
        # The compaction that follows the start would replace the damaged file.
        time.sleep(2)
        primary = cluster.wait_for_members("shard0")[0]
        if not IS_CONTROL:
            invert_label_byte(primary, labels[DOCUMENT_COUNT // 2])
        if "delete" in sys.argv:
            reported_count = parcels.delete_many({"label": {"$exists": True}}).deleted_count
            changed_count = DOCUMENT_COUNT - len(list(parcels.find()))
        else:
            reported_count = parcels.update_many({}, {"$inc": {"n": 1}}).modified_count
            changed_count = parcels.count_documents({"n": 1})
        print("damage found:", "store_damaged" in Path(primary["log_file"]).read_text())
        if reported_count == changed_count == DOCUMENT_COUNT:
            return None
        return f"{changed_count} documents were changed once, and {reported_count} reported"


run_case(case)
