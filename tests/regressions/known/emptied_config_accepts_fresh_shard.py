"""V8, R5: the config members start empty, and addShard then registers a shard that has never been
used.

Expected: reads of existing collections are correct or fail, and `recover-config` still works.
Got: a restarted router finds no document, accepts an _id that exists and lists no database; a
backup exits with 0; and `recover-config` refuses the config service, because it is no longer empty.
--control omits the addShard.
"""

import os

from archive_support import read_backup_documents
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import (
    call_or_none,
    format_shard,
    reboot_set,
    remove_data,
    restart_router,
    start_unregistered_shard,
)


def case():
    with Deployment(1, 2, request_timeout_ms=4000) as deployment:
        running = deployment.connect(0).test.parcels
        running.insert_many({"_id": key} for key in range(100))
        fresh_shard = start_unregistered_shard(deployment, "shard1")
        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        client = restart_router(deployment, 1)
        if not IS_CONTROL:
            call_or_none("addShard", lambda: client.admin.command("addShard", fresh_shard)["ok"])

        failures = []
        count = call_or_none("count", lambda: len(list(client.test.parcels.find())))
        if count not in (None, 100):
            failures.append(f"find returns {count} of 100 documents")
        if call_or_none(
            "insert of an existing _id", lambda: client.test.parcels.insert_one({"_id": 1})
        ):
            failures.append("an existing _id was inserted again")
        call_or_none("count through the running router", lambda: running.count_documents({}))
        print("cluster status exits with", deployment.run("status", check=False).returncode)
        directory = os.path.join(deployment.root, "backup")
        backup = run_waybill(
            "backup", "--settings", deployment.settings_file, "--output", directory, check=False
        )
        if backup.returncode == 0 and (count := len(read_backup_documents(directory))) < 100:
            failures.append(f"a backup exits with 0 and holds {count} of 100 documents")
        recovery = deployment.run(
            "recover-config", "--yes", "--shard", format_shard(deployment, "shard0"), check=False
        )
        print("recover-config exits with", recovery.returncode, recovery.stderr[-300:])
        return "; ".join(failures)


run_case(case)
