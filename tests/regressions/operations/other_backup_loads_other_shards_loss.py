"""A range that two shards have lost is loaded from two backups, which undoes deletes (V5, B1).

shard0 is reset, its range moves to shard1, and shard1 is reset. `restore --shard shard1` loads the
range, and a client deletes the documents. `restore --shard shard0` then gets an earlier backup.
Expected: the documents stay deleted. --control passes the same backup to both commands.
"""

from archive_support import take_backup
from bson import MinKey
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels

        def reset_shard(name):
            reboot_set(deployment, name, remove_data)
            deployment.run("reset-shard", "--yes", name)

        def restore_shard(name, backup):
            arguments = [*deployment.target_arguments, "--input", backup, "--shard", name]
            result = run_waybill("restore", *arguments, check=False)
            print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
            return result.returncode

        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        parcels.insert_many({"_id": key} for key in range(100))
        monday = take_backup(deployment, "monday")
        parcels.insert_one({"_id": 100})
        tuesday = take_backup(deployment, "tuesday")
        reset_shard("shard0")
        client.admin.command("moveRange", "app.parcels", min={"_id": MinKey()}, toShard="shard1")
        reset_shard("shard1")
        assert restore_shard("shard1", tuesday) == 0
        assert parcels.delete_many({}).deleted_count == 101
        if not IS_CONTROL and restore_shard("shard0", monday) == 0:
            return f"another backup is accepted; {parcels.count_documents({})} documents returned"
        assert restore_shard("shard0", tuesday) == 0
        count = parcels.count_documents({})
        return count > 0 and f"{count} deleted documents have returned"


run_case(case)
