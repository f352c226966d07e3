"""One failed read during a write-back silently loses acknowledged writes, on every member.

20 documents are incremented and 20 inserted. While RocksDB ingests the primary's next table file,
one read of that file's first block fails with EIO. RocksDB 7.8.3 ignores the status and records the
file's key range as ["", ""], so reads by key skip the file. Nothing is logged. Once the value cache
has evicted the documents, each is read and incremented again.

Expected (B1, W2, R7): every insert is found and every counter is 2; the member may hand over or
repeat the write-back.
Got: the inserts are not found, and the counters are 1 for good, also on the next primary.
--control omits the read error.
"""

import errno
import os
import time

from disk_faults import DiskFaults
from harness import IS_CONTROL, Cluster, run_case, wait_until

COUNTER_IDS = range(20)
INSERTED_IDS = range(100, 120)
OTHER_COUNT = 3000


def evict_cached_documents(database):
    for first in list(range(0, OTHER_COUNT, 50)) * 3:
        for _ in range(2):
            list(database.others.find({"_id": {"$in": list(range(first, first + 50))}}, {"_id": 1}))


def case():
    cluster = Cluster(1, 1, cache_bytes="8MiB")
    faults = DiskFaults(cluster.root)
    with cluster:
        database = cluster.connect().test
        parcels = database.parcels
        parcels.insert_many(
            [{"_id": number, "scan_count": 0, "label": "x" * 2000} for number in COUNTER_IDS]
        )
        database.others.insert_many(
            [{"_id": number, "label": os.urandom(4000)} for number in range(OTHER_COUNT)]
        )
        # Empties the memtables and level 0, so that no compaction rewrites the file before it is
        # read.
        cluster.run("restart")
        primary = cluster.wait_for_members("shard0")[0]
        open(f"{primary['data_directory']}/store/compact", "w").close()
        time.sleep(3)

        for number in COUNTER_IDS:
            assert (
                parcels.update_one({"_id": number}, {"$inc": {"scan_count": 1}}).modified_count == 1
            )
        parcels.insert_many([{"_id": number, "label": "x" * 2000} for number in INSERTED_IDS])
        if not IS_CONTROL:
            faults.start_fault(primary, "first_block", errno.EIO)
        # Fills the memtable.
        database.others.insert_many([{"label": os.urandom(4000)} for _ in range(300)])
        wait_until(
            lambda: not os.path.exists(faults.path), "a write-back to read its first block", 10
        )
        time.sleep(1)
        evict_cached_documents(database)

        missing_count = sum(parcels.find_one({"_id": number}) is None for number in INSERTED_IDS)
        for number in COUNTER_IDS:
            parcels.update_one({"_id": number}, {"$inc": {"scan_count": 1}})
        with open(primary["log_file"]) as log:
            error_count = sum('"level":"error"' in line for line in log)
        cluster.run("step-down", "shard0")
        counters = sorted(
            {parcels.find_one({"_id": number})["scan_count"] for number in COUNTER_IDS}
        )
        if missing_count > 0 or counters != [2]:
            return (
                f"{missing_count} of 20 acknowledged inserts were not found; after two "
                "acknowledged increments and a change "
                f"of primary the counters' values are {counters}; the old primary logged "
                f"{error_count} errors"
            )


run_case(case)
