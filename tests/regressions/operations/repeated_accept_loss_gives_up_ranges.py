"""A shard loses two disks and with them the arrival of a range, which a backup holds. The operator
runs `accept-loss --yes` twice, as after a lost terminal.

Expected: the backup can still be loaded. The control
runs the command once.
"""

import json

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import call_or_none, reboot_set, wait_for_replication


def case():
    with Deployment(2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        items = client.app.items
        client.admin.command("shardCollection", "app.items", key={"_id": 1})
        items.insert_many({"_id": key} for key in range(100))
        primary, survivor, _ = deployment.wait_for_members("shard1")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        client.admin.command("moveRange", "app.items", min={"_id": 0}, toShard="shard1")
        backup_directory = take_backup(deployment)
        reboot_set(deployment, "shard1", lambda member: member is survivor or member.remove_data())
        print(deployment.run("accept-loss", "shard1", "--yes").stdout)
        call_or_none("find", items.find_one)
        status = json.loads(deployment.run("status", "--json", check=False).stdout)
        print("problems:", status["problems"])
        if not IS_CONTROL:
            print(deployment.run("accept-loss", "shard1", "--yes", check=False).stdout)
        arguments = ["--input", backup_directory, "--shard", "shard1"]
        print(run_waybill("restore", *deployment.target_arguments, *arguments, check=False).stderr)
        count = items.count_documents({})
        return count != 100 and f"{count} of the backup's 100 documents are left"


run_case(case)
