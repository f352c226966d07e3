"""G1, C12: an application looks up values of a global index, and one in six does not exist.

The balancer runs with its default settings and moves load off the collection's only shard.
Expected: config.chunks lists the ranges, each bound is a shard key, and a backup can be restored.
Got: a range begins at the router's probe key, which is no shard key. Every read of config.chunks
that reaches it fails with "malformed encoded key".
--control looks up only values that exist.
`keyless` has no global index: the absent values are those of updateOne, and the others are read by
_id.
"""

import os
import random
import sys
import time

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 3000
MISS_FRACTION = 0 if IS_CONTROL else 1 / 6
LOAD_TIMEOUT_S = 90
IS_KEYLESS = "keyless" in sys.argv


def look_up_references(parcels, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        reference = random.randrange(DOCUMENT_COUNT)
        is_miss = random.random() < MISS_FRACTION
        if not IS_KEYLESS:
            parcels.find_one({"reference": -1 - reference if is_miss else reference})
        elif is_miss:
            parcels.update_one({"reference": -1 - reference}, {"$inc": {"scan_count": 1}})
        else:
            parcels.find_one({"_id": reference})


def check_range_bounds():
    with Cluster(shard_count=3, router_count=1) as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        parcels.create_index(
            "reference", **({} if IS_KEYLESS else {"global": True, "unique": True})
        )
        if IS_KEYLESS:
            client.admin.command(
                "moveRange", parcels.full_name, min={"_id": DOCUMENT_COUNT}, toShard="shard1"
            )
        parcels.insert_many({"_id": key, "reference": key} for key in range(DOCUMENT_COUNT))
        uuid = client.config.collections.find_one({"_id": parcels.full_name})["uuid"]
        deadline = time.monotonic() + LOAD_TIMEOUT_S
        violations = []
        owner_count = 1
        while owner_count < 3 and not violations:
            assert time.monotonic() < deadline, f"the balancer uses only {owner_count} shards"
            look_up_references(parcels, 2)
            try:
                chunks = list(client.config.chunks.find({"uuid": uuid}))
            except OperationFailure as error:
                violations.append(f"config.chunks fails: {error.details['errmsg']}")
                break
            owner_count = len({chunk["shard"] for chunk in chunks})
            violations += [
                f"empty range {chunk}" for chunk in chunks if chunk["min"] == chunk["max"]
            ]
        backup = os.path.join(cluster.root, "backup")
        run_waybill("backup", *cluster.target_arguments, "--output", backup)
        with Cluster(shard_count=3, router_count=1, base_port=BASE_PORT + 100) as target:
            result = run_waybill(
                "restore", *target.target_arguments, "--input", backup, check=False
            )
            try:
                assert result.returncode == 0, result.stderr[-300:]
                list(target.connect().config.chunks.find())
            except (AssertionError, OperationFailure) as error:
                violations.append(f"after a restore into a new cluster: {str(error)[:300]}")
        return "\n".join(violations)


run_case(check_range_bounds)
