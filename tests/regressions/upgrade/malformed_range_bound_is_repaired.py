"""C12: the balancer of release 0.3.0 has stored a range bound that is no shard key.

Expected: after the upgrade config.chunks lists the ranges, also with the balancer stopped, and
every document is served once. A backup of that release restores without the bound.
"""

import os
import random

from archive_support import take_backup
from harness import Cluster, run_case, run_waybill, wait_until
from pymongo.errors import OperationFailure
from saved_state import SavedCluster

KEYS = range(3000)


def list_chunks(client):
    try:
        return list(client.config.chunks.find())
    except OperationFailure as error:
        assert "malformed encoded key" in str(error), error
        return None


def create_state(cluster):
    client = cluster.connect()
    parcels = client.ravelo.parcels
    client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
    parcels.create_index("reference")
    client.admin.command("moveRange", parcels.full_name, min={"_id": len(KEYS)}, toShard="shard1")
    parcels.insert_many({"_id": key} for key in KEYS)

    def has_malformed_bound():
        for _ in range(300):
            parcels.update_one({"reference": -random.choice(KEYS)}, {"$inc": {"scan_count": 1}})
            for key in random.sample(KEYS, 5):
                parcels.find_one({"_id": key})
        return list_chunks(client) is None

    wait_until(has_malformed_bound, "a malformed bound", 90)
    client.admin.command("balancerStop")
    take_backup(cluster, binary=cluster.binary)


def check_ranges(cluster, timeout_s):
    client = cluster.connect()
    try:
        chunks = wait_until(lambda: list_chunks(client), "config.chunks", timeout_s)
    except TimeoutError:
        return "config.chunks fails"
    if any(chunk["min"] == chunk["max"] for chunk in chunks):
        return f"a range is empty: {chunks}"
    keys = sorted(parcel["_id"] for parcel in client.ravelo.parcels.find())
    return None if keys == list(KEYS) else f"a scan returns {len(keys)} documents"


def check_repair():
    with SavedCluster("malformed_range_bound", "ac39d7a7", create_state, 3) as cluster:
        cluster.start_nodes()
        if violation := check_ranges(cluster, 30):
            return f"after the upgrade, {violation}"
        with Cluster(shard_count=3, router_count=1) as target:
            backup_directory = os.path.join(cluster.root, "backup")
            run_waybill("restore", *target.target_arguments, "--input", backup_directory)
            violation = check_ranges(target, 0)
        return violation and f"after the restore, {violation}"


run_case(check_repair)
