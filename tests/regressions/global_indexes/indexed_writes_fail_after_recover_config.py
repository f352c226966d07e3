"""R18, G3: follows 'A lost config service' in operations.md, which restarts only the routers, in a
cluster with a global index. One shard had been removed earlier, so recover-config renumbers them.

Expected: inserts succeed afterwards, also once a new shard has got a range of the entries.
Got: inserts keep failing with code 1, "a key is not owned", or with 262, "the address of shard N is
unknown", until each shard's primary has changed.
--control restarts the shards' members after recover-config.
`added` removes no shard, so only the later addShard shows the bug.
"""

import collections
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from pymongo.errors import PyMongoError
from recovery_support import reboot_set, remove_data, restart_router, start_unregistered_shard

INSERT_COUNT = 40
ROUND_COUNT = 4


def insert_document(database, key):
    document = {"_id": key, "reference": key}
    try:
        reply = database.command("insert", "parcels", documents=[document], maxTimeMS=4000)
    except PyMongoError as error:
        return (
            f"code {getattr(error, 'code', None)}: {str(error).partition(', full error')[0][-110:]}"
        )
    return str(reply["writeErrors"]) if reply.get("writeErrors") else None


def describe_lasting_errors(database, first_key):
    """Returns None as soon as one round of inserts has no error."""
    for number in range(ROUND_COUNT):
        keys = range(first_key + number * INSERT_COUNT, first_key + (number + 1) * INSERT_COUNT)
        with ThreadPoolExecutor(INSERT_COUNT) as pool:
            errors = list(filter(None, pool.map(lambda key: insert_document(database, key), keys)))
        if not errors:
            return None
        time.sleep(3)
    return (
        f"{len(errors)} of {INSERT_COUNT} inserts fail: "
        f"{collections.Counter(errors).most_common(1)[0][0]}"
    )


def check_recovery():
    with Deployment(shard_count=3, balancer_enabled=False) as deployment:
        client = deployment.connect()
        shard_names = deployment.shard_names
        if "added" not in sys.argv:
            wait_until(
                lambda: client.admin.command("removeShard", "shard0")["state"] == "completed",
                "the removal of shard0",
            )
            shard_names = shard_names[1:]
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": "hashed"})
        client.ravelo.parcels.create_index("reference", unique=True, **{"global": True})
        assert describe_lasting_errors(client.ravelo, 0) is None
        backup = os.path.join(deployment.root, "backup")
        run_waybill("backup", *deployment.target_arguments, "--output", backup)

        reboot_set(deployment, "config", remove_data)
        deployment.run("recover-config", "--backup", backup, "--yes")
        client = restart_router(deployment, retryWrites=False)
        for name in shard_names if IS_CONTROL else []:
            for member in deployment.sets[name]:
                member.stop()
                member.start()
            deployment.wait_for_members(name)
        if errors := describe_lasting_errors(client.ravelo, 1000):
            return f"after recover-config, {errors}"

        client.admin.command("addShard", start_unregistered_shard(deployment, "shard3"))
        entries = client.config.collections.find_one({"_id": {"$regex": "^config.globalIndex"}})
        for chunk in list(client.config.chunks.find({"uuid": entries["uuid"], "shard": "shard1"})):
            bounds = {"min": chunk["min"], "max": chunk["max"]}
            client.admin.command("moveRange", entries["_id"], **bounds, toShard="shard3")
        errors = describe_lasting_errors(client.ravelo, 2000)
        return errors and f"after addShard, {errors}"


run_case(check_recovery)
