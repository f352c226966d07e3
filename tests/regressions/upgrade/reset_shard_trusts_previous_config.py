"""R16, O4: after `reset-shard` the shard's ranges refuse requests until `restore --shard` has
loaded them. Before `finalize-upgrade` the command refuses (operations.md, 'A lost replica set').

Trigger: a shard loses its three disks after step 2 of the upgrade, which installs this release's
commands while the config members still run 0.2.0. The operator follows 'A lost replica set'.
--control restarts the config members in this release first.
"""

import os
import time

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from operator_support import restart_nodes
from pymongo.errors import OperationFailure

PREVIOUS_BINARY = os.environ["WAYBILL_PREVIOUS"]
DOCUMENT_COUNT = 100


def count_parcels(deployment):
    """Returns None if the request is refused."""
    try:
        return deployment.connect().app.parcels.count_documents({}, maxTimeMS=3000)
    except OperationFailure:
        return None


def check_reset():
    with Deployment(2, 1, binary=PREVIOUS_BINARY, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.app.parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        client.admin.command("moveRange", "app.parcels", min={"_id": 50}, toShard="shard1")
        backup_directory = take_backup(deployment, binary=PREVIOUS_BINARY)
        deployment.binary = WAYBILL
        if IS_CONTROL:
            restart_nodes(deployment, WAYBILL, deployment.sets["config"])
        for member in deployment.sets["shard1"]:
            member.stop()
            member.remove_data()
            member.remove_marker()
        for member in deployment.sets["shard1"]:
            member.start()
        time.sleep(3)
        reset = deployment.run("reset-shard", "shard1", "--yes", check=False)
        print(reset.returncode, reset.stdout, reset.stderr)
        count = count_parcels(deployment)
        if count in (None, DOCUMENT_COUNT):
            return None
        arguments = [*deployment.target_arguments, "--input", backup_directory, "--shard", "shard1"]
        restore = run_waybill("restore", *arguments, check=False)
        return (
            f"reset-shard exited with {reset.returncode}, and a count then returned {count} of "
            f"{DOCUMENT_COUNT}; restore --shard exited with {restore.returncode}: "
            f"{restore.stderr.strip()}"
        )


run_case(check_reset)
