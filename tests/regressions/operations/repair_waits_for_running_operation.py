"""A shard whose surviving documents violate a lost unique index still never serves in three cases.

Usage: repair_waits_for_running_operation.py [rename | sharding-pending | sharding-lost] [--control]

One follower of shard0 is down while a duplicate is deleted and a unique index is built. The other
two members then lose their disks, and all three start.
rename: a renameCollection is running at the loss. A pause of its target's shard prolongs it.
sharding-pending: a shardCollection is sent while shard0 is down.
sharding-lost: a shardCollection completed before the loss. Its key is not unique.

Expected (V2; operations.md, "Recover from a lost majority"): the index is removed and the shard
serves. Got: every collection of the shard fails with code 262.
--control sends no renameCollection or shardCollection.
"""

import os
import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import accept_lost_entries, call_or_none

VARIANT = next((argument for argument in sys.argv[1:] if argument != "--control"), "rename")
SERVICE_TIMEOUT_S = int(os.environ.get("SERVICE_TIMEOUT_S", "4"))


def send_command(client):
    command = {"shardCollection": "app.parcels", "key": {"code": 1}}
    if VARIANT == "rename":
        command = {"renameCollection": "app.parcels", "to": "archive.parcels", "dropTarget": True}
    if not IS_CONTROL:
        call_or_none(VARIANT, lambda: client.admin.command(command))


def signal_members(members, signal_number):
    for member in members:
        member.process.send_signal(signal_number)


def is_serving(client):
    deadline = time.monotonic() + SERVICE_TIMEOUT_S
    while time.monotonic() < deadline:
        if call_or_none("read of another collection", client.app.hubs.find_one):
            return True
    return False


def case():
    with Deployment(2, 1, request_timeout_ms=2000, balancer_enabled=False) as deployment:
        client = deployment.connect(retryReads=False)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("enableSharding", "archive", primaryShard="shard1")
        client.archive.parcels.insert_one({"_id": 0})
        client.app.hubs.insert_one({"_id": 0})
        parcels = client.app.parcels
        parcels.insert_many({"_id": key, "code": 0, "label": 0} for key in range(2))
        time.sleep(0.5)
        *lost_members, survivor = deployment.wait_for_members("shard0")
        survivor.stop()
        parcels.delete_one({"_id": 1})
        parcels.create_index(["code", "label"], unique=True, name="code_label")
        if VARIANT == "rename":
            signal_members(deployment.sets["shard1"], signal.SIGSTOP)
        if VARIANT != "sharding-pending":
            send_command(client)
        for member in lost_members:
            member.stop()
        signal_members(deployment.sets["shard1"], signal.SIGCONT)
        if VARIANT == "sharding-pending":
            send_command(client)
        for member in lost_members:
            member.remove_data()
            member.remove_marker()
        for member in [survivor, *lost_members]:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        if is_serving(client):
            return None
        call_or_none("dropIndexes", lambda: parcels.drop_index("code_label"))
        if is_serving(client):
            return "the shard served no collection until a manual dropIndexes"
        for database in [client.app, client.archive] if VARIANT == "rename" else [client.app]:
            call_or_none("drop", lambda database=database: database.command("drop", "parcels"))
        if is_serving(client):
            return "the shard served no collection until app.parcels was dropped"
        return "the shard serves no collection, also after dropIndexes and drop"


run_case(case)
