"""`restore --shard` exits with 0 before the shard's repair has recorded a further loss (V5).

shard0 is reset, receives a range and loses it with a majority. The command starts while the shard
is down. Expected: it restores both losses. --control starts it after the repair.
"""

import subprocess
import time

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until
from recovery_support import is_refused_as_lost, lose_majority, reboot_set, remove_data


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        parcels.insert_many({"_id": key, "hub": key} for key in range(100))
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard1")
        arguments = [*deployment.target_arguments, "--input", take_backup(deployment)]
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "shard0", "--yes")
        *members, survivor = deployment.wait_for_members("shard0")
        survivor.stop()
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard0")
        for member in members:
            member.stop()
        if IS_CONTROL:
            lose_majority(deployment, survivor)
            wait_until(
                lambda: is_refused_as_lost(lambda: parcels.find_one({"hub": 70})), "the repair"
            )
        process = subprocess.Popen([WAYBILL, "restore", *arguments, "--shard", "shard0"])
        try:
            if not IS_CONTROL:
                time.sleep(1)
                lose_majority(deployment, survivor)
            assert process.wait(90) == 0
        finally:
            process.kill()
        count = parcels.count_documents({})
        return count != 100 and f"exit status 0 with {count} of 100 documents"


run_case(case)
