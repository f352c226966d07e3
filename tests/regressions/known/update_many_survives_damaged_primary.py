"""R7, T6, W5: one byte is inverted in a table file of the primary. Both followers are intact.

Expected: the primary hands over, and updateMany (with --delete, deleteMany) continues and visits
all 30,000 documents once.
Got: as expected. guarantees.md says that it fails with code 96.
--control inverts the byte on a follower.
"""

import sys
import time

from damage_support import invert_label_byte, load_documents
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

# More than the caches hold.
DOCUMENT_COUNT = 30_000


def case():
    with Cluster(
        1,
        1,
        cache_bytes="16MiB",
        shutdown_timeout_ms=10000,
        balancer_enabled="false",
        balancer_primary_interval_ms=0,
    ) as cluster:
        _, labels = load_documents(cluster, DOCUMENT_COUNT)
        cluster.run("start")
        # A new primary reads its documents once, and would find the damage before the write.
        time.sleep(5)
        primary, follower, _ = cluster.wait_for_members("shard0")
        invert_label_byte(follower if IS_CONTROL else primary, labels[DOCUMENT_COUNT // 3])

        def is_damage_logged():
            return "store_damaged" in open(primary["log_file"], errors="replace").read()

        assert not is_damage_logged()
        parcels = cluster.connect().test.parcels
        try:
            if "--delete" in sys.argv:
                count = parcels.delete_many({"label": {"$exists": True}}).deleted_count
            else:
                count = parcels.update_many({}, {"$inc": {"scans": 1}}).modified_count
        except PyMongoError as error:
            count = DOCUMENT_COUNT - parcels.count_documents({"scans": {"$exists": False}})
            return (
                f"code {getattr(error, 'code', None)} after {count} of {DOCUMENT_COUNT} "
                f"documents: {str(error)[:160]}"
            )
        print(f"count={count} is_damage_logged={is_damage_logged()}")
        assert IS_CONTROL or is_damage_logged()
        if "--delete" not in sys.argv:
            count = min(count, parcels.count_documents({"scans": 1}))
        if count != DOCUMENT_COUNT:
            return f"{count} of {DOCUMENT_COUNT} documents were written"


run_case(case)
