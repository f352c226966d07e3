"""No backup can be taken while shardCollection converts an existing collection for longer than 30
s.

Steps: shard a collection with 7,000,000 index entries, and start a backup meanwhile. Every member
is healthy.

Expected: the backup succeeds, if need be after waiting (backup.md, "What makes it fail?", lists
only failures of sets).
Got: it exits with 1 after 30 s: "found no consistent cut in 5 attempts: app.items is being
sharded".

--control omits shardCollection.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case, run_waybill


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        client.app.items.create_index("tags")
        for batch in range(70):
            client.app.items.insert_many(
                [
                    {
                        "_id": batch * 200 + index,
                        "key": index,
                        "tags": list(range(index, index + 500)),
                    }
                    for index in range(200)
                ]
            )
        if not IS_CONTROL:
            ThreadPoolExecutor().submit(
                client.admin.command, "shardCollection", "app.items", key={"key": 1}
            )
            time.sleep(0.5)
        result = run_waybill(
            "backup",
            "--directory",
            cluster.directory,
            "--output",
            os.path.join(cluster.root, "backup"),
            check=False,
            timeout=600,
        )
        if result.returncode != 0:
            return result.stderr.strip().rpartition("\n")[2]


run_case(case)
