"""A valid createIndexes or shardCollection fails with the duplicate key error of another command.

--control runs them in sequence.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT = 100_000


def check_overlap():
    with Cluster(shard_count=1, router_count=1) as cluster, ThreadPoolExecutor() as pool:
        client = cluster.connect()
        client.tracking.shipments.insert_many(
            {"_id": key, "hub": key, "code": min(key, DOCUMENT_COUNT - 2)}
            for key in range(DOCUMENT_COUNT)
        )
        plain_index, unique_index = (
            {"key": {"hub": 1}, "name": "hub"},
            {"key": {"code": 1}, "name": "code", "unique": True},
        )
        sharding = {"shardCollection": "tracking.shipments", "key": {"code": 1}}
        cases = [
            (
                client.tracking,
                {"createIndexes": "shipments", "indexes": [plain_index, unique_index]},
                {"createIndexes": "shipments", "indexes": [plain_index]},
            ),
            (client.admin, {**sharding, "unique": True}, sharding),
        ]
        violations = []
        for database, failing_command, valid_command in cases:
            failing = pool.submit(database.command, failing_command, check=False)
            time.sleep(0.05)
            if IS_CONTROL:
                failing.result()
            reply = database.command(valid_command, check=False)
            if failing.result().get("code") != 11000:
                raise RuntimeError(f"expected code 11000, got {failing.result()}")
            if not reply["ok"]:
                violations.append(f"{valid_command} failed with {reply['code']}: {reply['errmsg']}")
        return "; ".join(violations) or None


run_case(check_overlap)
