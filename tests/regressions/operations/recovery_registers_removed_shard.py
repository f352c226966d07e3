"""`recover-config --backup` registers a shard that was removed after the backup (M11, B1).

The balancer would move ranges to it, whose data the operator deletes after a removal.
Expected: shard1 stays removed, and shard2, which is registered but owns no range, stays registered.
--control removes the shard before the backup.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import reboot_set, remove_data, restart_router


def case():
    with Deployment(3, 1) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.app.parcels.insert_many({"_id": key} for key in range(100))
        backup = None if IS_CONTROL else take_backup(deployment)
        wait_until(
            lambda: client.admin.command("removeShard", "shard1")["state"] == "completed",
            "the removal",
        )
        backup = backup or take_backup(deployment)
        reboot_set(deployment, "config", remove_data)
        print(deployment.run("recover-config", "--yes", "--backup", backup).stdout)
        client = restart_router(deployment)
        assert client.app.parcels.count_documents({}) == 100
        names = sorted(shard["_id"] for shard in client.admin.command("listShards")["shards"])
        return names != ["shard0", "shard2"] and f"the registered shards are {names}"


run_case(case)
