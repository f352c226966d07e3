"""reset-shard applies a rename that still waits for the drop of its target.

app.staging (shard0) is renamed to live.parcels (shard1) with dropTarget while shard1 is down. The
source keeps serving. Then shard0 loses its disks and is reset.

Expected: app.staging serves and can be restored while shard1 is down (T1), and the rename ends.
Got: code 262, because the new members held the collection under the target's name.
--control does not lose shard0.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, reset_shard, restore_shard


def case():
    with Deployment(2, 1, request_timeout_ms=3000, balancer_enabled=False) as deployment:
        client = deployment.connect(retryReads=False)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("enableSharding", "live", primaryShard="shard1")
        client.live.parcels.insert_one({"_id": "replaced"})
        client.app.staging.insert_one({"_id": 1})
        backup = take_backup(deployment)
        for member in deployment.sets["shard1"]:
            member.stop()
        rename = {"renameCollection": "app.staging", "to": "live.parcels", "dropTarget": True}
        call_or_none("rename", lambda: client.admin.command(rename))
        if not IS_CONTROL:
            reset_shard(deployment, "shard0")
            assert restore_shard(deployment, "shard0", backup).returncode == 0
        if not call_or_none("insert", lambda: client.app.staging.insert_one({"_id": 2})):
            return "app.staging is not served, although its only shard is healthy"
        for member in deployment.sets["shard1"]:
            member.start()
        wait_until(lambda: not client.app.list_collection_names(), "the rename to end")
        if (found := list(client.live.parcels.find())) != [{"_id": 1}, {"_id": 2}]:
            return f"the renamed collection has {found}"
    return None


run_case(case)
