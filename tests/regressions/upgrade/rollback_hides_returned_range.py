"""R16: a shard that recovers from disks older than a range's last move refuses that range with
code 9001440, and does not serve its former copy (CHANGELOG.md, 'Fixed losses and wrong answers').

Trigger: a range moves under this release, the cluster rolls back to 0.2.0, and the range moves away
and back there. The cluster is upgraded and finalized. Its shard then recovers from disks that were
copied before those two moves. --control omits the rollback.
"""

import os
import time

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from operator_support import recover_from_saved_disks, restart_nodes, save_disks
from pymongo.errors import OperationFailure

PREVIOUS_BINARY = os.environ["WAYBILL_PREVIOUS"]
LOST_RANGE_CODE = 9001440


def check_returned_range():
    with Deployment(2, 1, binary=PREVIOUS_BINARY, balancer_enabled=False) as deployment:

        def move_range(shard):
            deployment.connect().admin.command(
                "moveRange", "app.parcels", min={"_id": 50}, toShard=shard
            )

        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.app.parcels.insert_many({"_id": key, "state": "in transit"} for key in range(100))
        restart_nodes(deployment, WAYBILL)
        move_range("shard1")
        move_range("shard0")
        if not IS_CONTROL:
            restart_nodes(deployment, PREVIOUS_BINARY)
        time.sleep(2)
        save_disks(deployment, "shard0")
        move_range("shard1")
        deployment.connect().app.parcels.update_one({"_id": 60}, {"$set": {"state": "delivered"}})
        move_range("shard0")
        restart_nodes(deployment, WAYBILL)
        deployment.run("finalize-upgrade")
        time.sleep(3)
        recover_from_saved_disks(deployment, "shard0")
        try:
            document = deployment.connect().app.parcels.find_one({"_id": 60}, max_time_ms=30000)
        except OperationFailure as error:
            if error.code == LOST_RANGE_CODE:
                return None
            raise
        if document == {"_id": 60, "state": "delivered"}:
            return None
        exit_status = deployment.run("status", check=False).returncode
        return (
            f"shard1 acknowledged 'delivered', a read returns {document}, and status exits "
            f"with {exit_status}"
        )


run_case(check_returned_range)
