"""A shard that has lost catalog operations answers collStats and a backup before its repair.

The members of shard0 start on copies of their disks from before one collection was recreated and
another sharded. They have unused addresses in `config_members`, so the repair cannot begin until
their next restart.

Expected: collStats is right or fails, and the backup waits.
Got: an idle router counted the dropped collection's documents, and the backup exited with 0
without any document of the sharded collection.
--control keeps the current disks and the addresses.
"""

import signal
from concurrent.futures import ThreadPoolExecutor, wait

from archive_support import read_backup_documents, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, reboot_set, restore_data, save_data


def list_recovering(deployment):
    return [name for name, node in deployment.get_status().items() if node["state"] == "recovering"]


def get_count(client):
    return client.app.command("collStats", "dropped")["count"]


def case():
    with Deployment(1, 2, request_timeout_ms=2000, balancer_enabled=False) as deployment:
        client, idle_client = deployment.connect(0), deployment.connect(1, retryReads=False)
        for name in ("dropped", "sharded"):
            client.app[name].insert_many({"_id": key, "hub": key} for key in range(100))
        assert get_count(idle_client) == 100
        reboot_set(deployment, "shard0", save_data)
        client.app.dropped.drop()
        client.app.create_collection("dropped")
        client.admin.command("shardCollection", "app.sharded", key={"hub": 1})
        for member in [] if IS_CONTROL else deployment.sets["shard0"]:
            member.settings["config_members"] = ",".join(
                f"config-{index}=127.0.0.1:{BASE_PORT + 90 + index}" for index in range(3)
            )
        reboot_set(deployment, "shard0", lambda member: IS_CONTROL or restore_data(member))
        for member in [] if IS_CONTROL else deployment.sets["shard0"]:
            wait_until(lambda member=member: member.name in list_recovering(deployment), "a start")
        # Otherwise they ask the config service for their membership before they vote.
        executor = ThreadPoolExecutor()
        for member in [] if IS_CONTROL else deployment.sets["shard0"]:
            executor.submit(deployment.run, "trust-disk", member.name, "--yes", check=False)
        deployment.wait_for_members("shard0")

        backup = executor.submit(take_backup, deployment)
        early_count = call_or_none("collStats", lambda: get_count(idle_client))
        wait([backup], timeout=3)
        for member in deployment.sets["shard0"]:
            member.settings.clear()
            member.stop(signal.SIGTERM)
            member.start()
            deployment.wait_for_members("shard0")
        if error := backup.exception():
            # The repair has found that the shard lacks the recreated collection.
            assert "shard0 has lost documents of app.dropped" in str(error), error
            deployment.run("accept-loss", "shard0", "--ranges", "--yes")
            backup = executor.submit(take_backup, deployment, "repaired")
        backup_count = len(read_backup_documents(backup.result()))
        if early_count or backup_count != 100:
            return f"collStats counts {early_count} of 0, and the backup has {backup_count} of 100"
        assert get_count(idle_client) == 0
    return None


run_case(case)
