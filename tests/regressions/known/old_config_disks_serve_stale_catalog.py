"""V8, B2, B4, K1: all three config members start from older copies of their disks. The shards are
intact.

After the copy, test.created gets 100 documents, test.recreated is dropped and gets 100 new ones,
and half of test.moved moves.
Expected: every answer is correct or an error, as after a config service that started empty.
Got: a restarted router finds no document in test.created, and accepts an _id that exists. The
router that kept running serves the original documents, so one name has two writable incarnations.
`waybill backup` and `cluster status` exit with 0; the backup lacks test.created and the moved
range.
--control reboots the config members on their current disks.
"""

import os
import time

from archive_support import read_backup_documents
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import call_or_none, reboot_set, restart_router, restore_data, save_data


def case():
    with Deployment(2, 2, request_timeout_ms=4000, balancer_enabled=False) as deployment:
        running = deployment.connect(0).test
        admin = running.client.admin
        admin.command("enableSharding", "test", primaryShard="shard0")
        admin.command("shardCollection", "test.moved", key={"_id": 1})
        running.moved.insert_many({"_id": key, "origin": "moved"} for key in range(100))
        running.recreated.insert_one({"_id": "dropped"})
        reboot_set(deployment, "config", save_data)
        deployment.wait_for_members("config")
        running.created.insert_many({"_id": key, "origin": "created"} for key in range(100))
        admin.command("moveRange", "test.moved", min={"_id": 50}, toShard="shard1")
        running.recreated.drop()
        running.recreated.insert_many({"_id": key} for key in range(100))
        time.sleep(1.1)
        reboot_set(deployment, "config", (lambda member: None) if IS_CONTROL else restore_data)
        time.sleep(3)
        restarted = restart_router(deployment, 1).test

        failures = []
        for name in ("created", "recreated", "moved"):
            count = call_or_none(f"count of {name}", lambda: len(list(restarted[name].find())))
            if count not in (None, 100):
                failures.append(f"test.{name} has {count} of 100 documents")
        if call_or_none(
            "insert of an existing _id",
            lambda: restarted.created.insert_one({"_id": 1, "origin": "second"}),
        ):
            failures.append("an existing _id was inserted again")
        call_or_none(
            "insert through the running router",
            lambda: running.created.insert_one({"_id": 100, "origin": "created"}),
        )
        call_or_none(
            "count through the running router", lambda: running.created.count_documents({})
        )
        call_or_none(
            "count through the restarted router", lambda: restarted.created.count_documents({})
        )
        print("cluster status exits with", deployment.run("status", check=False).returncode)
        directory = os.path.join(deployment.root, "backup")
        backup = run_waybill(
            "backup", "--settings", deployment.settings_file, "--output", directory, check=False
        )
        print("backup exits with", backup.returncode)
        for name in ("created", "moved") if backup.returncode == 0 else ():
            count = sum(
                document.get("origin") == name for document in read_backup_documents(directory)
            )
            if count < 100:
                failures.append(
                    f"a backup exits with 0 and holds {count} of the 100 documents of test.{name}"
                )
        return "; ".join(failures)


run_case(case)
