"""`restore --shard` loads another cluster's backup, and then refuses the right one (K3, V5).

Both clusters created their collection under commit b21c06d. This release takes their backups.
Expected, as CHANGELOG.md says: the command fails for another cluster's backup.
--control creates both clusters with this release. --collection passes that option too.
With --old-backup, b21c06d takes the backups, before the other cluster is created. With
--late-backup too, it takes the other cluster's backup after both have created their collection.
Those backups have no identifier, so both need --assume-same-cluster.
"""

import os
import shutil
import sys
import tempfile

from archive_support import take_backup
from harness import IS_CONTROL, run_case, run_waybill
from recovery_support import reboot_set, remove_data
from saved_state import SavedDeployment

COMMIT = None if IS_CONTROL else "b21c06d"


def open_cluster(origin, name):
    """Returns a deployment whose parcels have `origin`. All deployments use the same ports."""

    def create_state(deployment):
        with deployment.connect() as client:
            client.app.parcels.insert_many({"_id": key, "origin": origin} for key in range(10))
        take_backup(deployment, binary=deployment.binary)

    return SavedDeployment(f"foreign_backup.{name}", COMMIT, create_state)


def upgrade_and_back_up(deployment, backup_directory):
    deployment.start_nodes()
    assert deployment.connect().app.parcels.count_documents({}) == 10
    name = "backup" if "--old-backup" in sys.argv else take_backup(deployment, "new-backup")
    shutil.copytree(os.path.join(deployment.root, name), backup_directory)


def case():
    # The fixtures were created in the order staging, production, late_staging.
    staging_name = "late_staging" if "--late-backup" in sys.argv else "staging"
    with tempfile.TemporaryDirectory() as root:
        with open_cluster("staging", staging_name) as staging:
            upgrade_and_back_up(staging, f"{root}/staging")
        with open_cluster("production", "production") as production:
            upgrade_and_back_up(production, f"{root}/production")
            production.run("finalize-upgrade")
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
            if "--old-backup" in sys.argv and not IS_CONTROL:
                if exit_statuses != {"staging": 1, "production": 1}:
                    return f"a backup without an identifier is accepted: {exit_statuses}"
                assert "--assume-same-cluster" in result.stdout
                run_waybill("restore", *arguments, "--shard", "shard0", "--assume-same-cluster")
            origins = production.connect().app.parcels.distinct("origin")
            if origins != ["production"]:
                return f"production holds documents of {origins}; exit statuses: {exit_statuses}"
            return None


run_case(case)
