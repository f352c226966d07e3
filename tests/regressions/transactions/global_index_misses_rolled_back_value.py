"""A shard returns on old disks with accept-loss, so its documents have former values of a globally
indexed field again. Their entries on the other shards were removed. The config service does not
reach one of those shards.

Expected: a look-up finds each document that a read by key returns, or fails ("After a loss" in
global_indexes.md).
Got: the recovered shard serves before the other has logged that its entries are incomplete.
--control omits the partition.
"""

import signal
import time

from config_partition import cut_config_from_shard
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from partitioned_router import enter_network_namespace
from pymongo.errors import OperationFailure
from recovery_support import accept_lost_entries, call_or_none, reboot_set, restore_data, save_data

DOCUMENT_COUNT = 30


def is_missed(parcels, document):
    try:
        return parcels.find_one({"code": document["code"]}) is None
    except OperationFailure as error:
        print(error)
        return False


def check_lookups():
    settings = {"balancer_enabled": False, "request_timeout_ms": 2000}
    with Deployment(shard_count=3, uses_groups=True, **settings) as deployment:
        client = deployment.connect()
        parcels = client.ravelo.parcels
        client.admin.command("enableSharding", "ravelo", primaryShard="shard0")
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        parcels.insert_many([{"_id": key, "code": key} for key in range(DOCUMENT_COUNT)])
        parcels.create_index("code", **{"global": True})
        entries = client.ravelo.command("verifyGlobalIndex", "parcels", index="code_1")
        for member in deployment.sets["shard0"]:
            member.process.send_signal(signal.SIGSTOP)
            save_data(member)
            member.process.send_signal(signal.SIGCONT)
        parcels.update_many({}, {"$inc": {"code": DOCUMENT_COUNT}})
        wait_until(
            lambda: (
                client.admin.command("dataSize", entries["entryCollection"])["numObjects"]
                == DOCUMENT_COUNT
            ),
            "the removal of the former entries",
        )
        wait_until(
            lambda: (
                "GLOBAL_IXSCAN" in str(parcels.find({"code": 0}).explain())
                or parcels.find_one({"code": 0})
            ),
            "the router to use the index",
        )
        if not IS_CONTROL:
            cut_config_from_shard(deployment, "shard2")
        reboot_set(deployment, "shard0", restore_data)
        accept_lost_entries(deployment, "shard0")
        deadline = time.monotonic() + 15
        while not (documents := call_or_none("find", lambda: list(parcels.find()))):
            if time.monotonic() > deadline:
                return None
        missed = [document for document in documents if is_missed(parcels, document)]
        return missed and f"look-ups by code miss {missed}"


enter_network_namespace()
run_case(check_lookups)
