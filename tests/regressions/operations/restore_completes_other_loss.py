"""`restore --shard` marks an earlier loss of the same set as restored without loading it (V5).

shard0 is reset. After a second backup, it receives a range and loses it with a majority. The second
backup restores that range. Expected: the first backup then restores the reset's.
--control restores the first backup before the second loss.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from recovery_support import call_or_none, lose_majority, reboot_set, remove_data


def restore_shard(deployment, backup):
    arguments = [*deployment.target_arguments, "--input", backup, "--shard", "shard0"]
    result = run_waybill("restore", *arguments, check=False)
    print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")


def case():
    with Deployment(2, 1, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        client.app.parcels.insert_many({"_id": key, "hub": key} for key in range(100))
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard1")
        first_backup = take_backup(deployment, "first")
        reboot_set(deployment, "shard0", remove_data)
        deployment.run("reset-shard", "shard0", "--yes")
        if IS_CONTROL:
            restore_shard(deployment, first_backup)
        second_backup = take_backup(deployment, "second")

        survivor = deployment.wait_for_members("shard0")[-1]
        survivor.stop()
        client.admin.command("moveRange", "app.parcels", min={"hub": 50}, toShard="shard0")
        lose_majority(deployment, survivor)
        wait_until(
            lambda: call_or_none("find", lambda: list(client.app.parcels.find({"hub": 70}))) == [],
            "the repair",
        )
        restore_shard(deployment, second_backup)
        assert client.app.parcels.count_documents({"hub": {"$gte": 50}}) == 50
        if not IS_CONTROL:
            restore_shard(deployment, first_backup)
        count = client.app.parcels.count_documents({})
        return count != 100 and f"{count} of 100 documents are restored"


run_case(case)
