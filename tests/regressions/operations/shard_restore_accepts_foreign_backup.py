"""`restore --shard` loads another cluster's backup, and then refuses the right one (K3, V5).

Both clusters created their collection under commit b21c06d. This release takes their backups.
Expected, as CHANGELOG.md says: the command fails for another cluster's backup.
--control creates both clusters with this release. --collection passes that option too.
With --old-backup, b21c06d takes the backups, before the other cluster is created. With
--late-backup too, it takes the other cluster's backup after both have created their collection.
"""

import os
import signal
import sys
import tempfile

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from recovery_support import reboot_set, remove_data

FIRST_BINARY = WAYBILL if IS_CONTROL else os.environ["WAYBILL_OLD"]


class OldDeployment(Deployment):
    def run(self, action, *arguments, **options):
        return super().run(action, *arguments, binary=self.binary, **options)


def insert_parcels(deployment, origin):
    with deployment.connect() as client:
        client.app.parcels.insert_many({"_id": key, "origin": origin} for key in range(10))


def restart_nodes(deployment, binary):
    stop_nodes(deployment)
    deployment.binary = binary
    for node in deployment.nodes.values():
        node.start()
    assert deployment.connect().app.parcels.count_documents({}) == 10


def stop_nodes(deployment):
    for node in deployment.nodes.values():
        node.stop(signal.SIGTERM)


def upgrade_and_back_up(deployment, backup_directory):
    restart_nodes(deployment, FIRST_BINARY if "--old-backup" in sys.argv else WAYBILL)
    arguments = [*deployment.target_arguments, "--output", backup_directory]
    run_waybill("backup", *arguments, binary=deployment.binary)


def case():
    is_late = "--late-backup" in sys.argv
    with tempfile.TemporaryDirectory() as root, OldDeployment(binary=FIRST_BINARY) as staging:
        insert_parcels(staging, "staging")
        if not is_late:
            upgrade_and_back_up(staging, f"{root}/staging")
        # Both clusters use the same ports.
        stop_nodes(staging)
        with OldDeployment(binary=FIRST_BINARY) as production:
            insert_parcels(production, "production")
            upgrade_and_back_up(production, f"{root}/production")
            if is_late:
                stop_nodes(production)
                upgrade_and_back_up(staging, f"{root}/staging")
                stop_nodes(staging)
            if is_late or production.binary != WAYBILL:
                restart_nodes(production, WAYBILL)
            reboot_set(production, "shard0", remove_data)
            production.run("reset-shard", "--yes", "shard0")
            exit_statuses = {}
            for origin in ["staging", "production"]:
                arguments = [*production.target_arguments, "--input", f"{root}/{origin}"]
                if "--collection" in sys.argv:
                    arguments += ["--collection", "app.parcels"]
                result = run_waybill("restore", *arguments, "--shard", "shard0", check=False)
                print(f"{origin}: {result.stdout}{result.stderr}")
                exit_statuses[origin] = result.returncode
            origins = production.connect().app.parcels.distinct("origin")
            if origins != ["production"]:
                return f"production holds documents of {origins}; exit statuses: {exit_statuses}"
            return None


run_case(case)
