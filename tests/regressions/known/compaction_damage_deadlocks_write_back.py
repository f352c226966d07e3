"""R7, T1, T6, O2: one byte is inverted in a table file of the primary, in a block that only a
compaction reads. Inserts follow.

Expected: the compaction detects the damage, and the member hands over and is repaired. Every insert
succeeds.
Got: the compaction fails again and again, and the write-back waits for it. The damage is not
reported, because the check for it queues behind that write-back. Either the member stays primary
and bulk writes fail with 262, or it hands over and stops applying entries.
--control leaves the byte as it is. CACHE_BYTES sets cache_bytes, which decides the size of a
write-back.
"""

import os
import random
import time

from damage_support import invert_label_byte, load_documents
from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = int(os.environ.get("DOCUMENT_COUNT", "60000"))
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "20"))


def case():
    settings = {
        "cache_bytes": os.environ.get("CACHE_BYTES", "16MiB"),
        # No compaction reads a value file.
        "min_file_value_bytes": "1MiB",
        "shutdown_timeout_ms": 10000,
        "log_window_bytes": "256MiB",
        "balancer_enabled": "false",
        "balancer_primary_interval_ms": 0,
    }
    with Cluster(1, 1, **settings) as cluster:
        _, labels = load_documents(cluster, DOCUMENT_COUNT)
        cluster.run("start")
        # A new primary reads its documents once, and would find the damage itself.
        time.sleep(6)
        primary = cluster.wait_for_members("shard0")[0]
        if not IS_CONTROL:
            invert_label_byte(primary, labels[DOCUMENT_COUNT * 19 // 20])
        parcels = cluster.connect().test.parcels

        failures, failure_time = [], None
        for batch in range(DOCUMENT_COUNT // 1000):
            # Keys on both sides of the loaded ones make the compaction include their files; none is
            # in the damaged block.
            keys = [
                random.choice((-1 - random.random(), DOCUMENT_COUNT + 1 + random.random()))
                for _ in range(1000)
            ]
            start_time = time.monotonic()
            try:
                parcels.insert_many({"_id": key, "label": os.urandom(2000)} for key in keys)
            except PyMongoError as error:
                failure_time = failure_time or start_time
                failures.append(
                    f"insert_many number {batch} failed with {getattr(error, 'code', None)}"
                )
                if time.monotonic() - failure_time > OBSERVATION_S:
                    break

        def has_recovered():
            members = [node for node in cluster.list_nodes() if node["role"] == "shard"]
            states = sorted(member["state"] for member in members)
            return (
                states == ["follower", "follower", "primary"]
                and len({member["applied_index"] for member in members}) == 1
            )

        try:
            wait_until(has_recovered, "every member to apply the log", OBSERVATION_S)
        except TimeoutError:
            failures.append(f"{primary['name']} has not caught up after {OBSERVATION_S} s")
        with open(primary["log_file"], errors="replace") as log:
            is_reported = "store_damaged" in log.read()
        status = cluster.run("status", check=False)
        print(f"store_damaged is logged: {is_reported}")
        if failures:
            print(f"{status.stdout}{status.stderr}cluster status exits with {status.returncode}")
        return "; ".join(failures)


run_case(case)
