"""finalize-upgrade --lost-shard skips a shard that is down. It then returns with release 0.2.0,
which ignores revocations and the other formats of this release.

Expected: routers do not use it, and status says why. It serves again once it is upgraded.
In the control, it returns with this release.
"""

import os

from deployment import UpgradedDeployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import call_or_none, restart_router


def start_shard(deployment, binary):
    deployment.binary = binary
    for member in deployment.sets["shard1"]:
        member.stop()
        member.start()
    deployment.binary = WAYBILL
    deployment.wait_for_members("shard1")


def case():
    with UpgradedDeployment(2, request_timeout_ms=1000) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard1")
        client.app.parcels.insert_one({"_id": 1})
        for member in deployment.sets["shard1"]:
            member.stop()
        deployment.run("finalize-upgrade", "--lost-shard", "shard1")
        parcels = restart_router(deployment, retryReads=False).app.parcels
        if not IS_CONTROL:
            start_shard(deployment, os.environ["WAYBILL_PREVIOUS"])
            if call_or_none("find", parcels.find_one):
                return "a shard of release 0.2.0 serves in a finalized cluster"
            assert "which the cluster refuses" in deployment.run("status", check=False).stderr
        start_shard(deployment, WAYBILL)
        assert parcels.find_one() == {"_id": 1}
        return None


run_case(case)
