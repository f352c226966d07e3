"""The archiver is behind, and the only log that holds its next changes is on a stopped member.

One member has lost its log and is the primary, and the lagging member has rebuilt from it.
Expected: the archiver waits for the third member, and the backup then rolls forward to all inserts.
"""

import os
import shutil
import signal

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, run_case, wait_until
from recovery_support import wait_for_replication

INSERT_COUNT = 100


def case():
    with Deployment(balancer_enabled=False) as deployment:
        items = deployment.connect().app.items
        items.insert_one({"_id": "first"})
        with Archiver(deployment, BASE_PORT + 90) as archiver:
            archiver.wait_for_present()
            backup_directory = take_backup(deployment)
            archiver.wait_for_present()
            archiver.stop()

            intact, trimmed, lagging = deployment.wait_for_members("shard0")
            lagging.stop()
            items.insert_many({"_id": key} for key in range(INSERT_COUNT))
            wait_for_replication(deployment, intact, trimmed)
            # SIGTERM writes the store back.
            trimmed.stop(signal.SIGTERM)
            shutil.rmtree(f"{trimmed.data_directory}/replication/log")
            trimmed.start()

            def is_primary(member):
                return deployment.get_status()[member.name]["state"] == "primary"

            def elect_trimmed():
                deployment.run("step-down", "shard0", "--to", trimmed.name, check=False)
                return is_primary(trimmed)

            wait_until(elect_trimmed, f"{trimmed.name} to be the primary")
            intact.stop()
            lagging.start()
            wait_until(lambda: "rebuild_finished" in lagging.read_log(), "the rebuild")
            items.insert_one({"_id": "last"})

            archiver.start()
            wait_until(
                lambda: (
                    "may hold them" in archiver.read_log() or "archive_gap" in archiver.read_log()
                ),
                "the archiver to miss the inserts",
            )
            intact.start()
            archiver.wait_for_present()
            output_directory = os.path.join(deployment.root, "rolled")
            result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
            if result.returncode != 0:
                return f"the roll-forward fails: {result.stderr}"
            count = len(read_backup_documents(output_directory))
            return None if count == INSERT_COUNT + 2 else f"the result has {count} documents"


run_case(case)
