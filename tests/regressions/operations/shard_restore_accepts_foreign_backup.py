"""`restore --shard` loads another cluster's backup, and then refuses the right one (K3, V5).

Both clusters created their collection under commit b21c06d. This release takes their backups.
Expected, as CHANGELOG.md says: the command fails for another cluster's backup.
--control creates both clusters with this release.
"""

import os
import signal
import tempfile

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill
from recovery_support import reboot_set, remove_data

FIRST_BINARY = WAYBILL if IS_CONTROL else os.environ["WAYBILL_OLD"]


class OldDeployment(Deployment):
    def run(self, action, *arguments, **options):
        return super().run(action, *arguments, binary=self.binary, **options)


def upgrade_and_back_up(deployment, origin, backup_directory):
    with deployment.connect() as client:
        client.app.parcels.insert_many({"_id": key, "origin": origin} for key in range(10))
    for node in deployment.nodes.values():
        node.stop(signal.SIGTERM)
    deployment.binary = WAYBILL
    for node in deployment.nodes.values():
        node.start()
    assert deployment.connect().app.parcels.count_documents({}) == 10
    run_waybill("backup", *deployment.target_arguments, "--output", backup_directory)


def case():
    with tempfile.TemporaryDirectory() as root:
        with OldDeployment(binary=FIRST_BINARY) as staging:
            upgrade_and_back_up(staging, "staging", f"{root}/staging")
        with OldDeployment(binary=FIRST_BINARY) as production:
            upgrade_and_back_up(production, "production", f"{root}/production")
            reboot_set(production, "shard0", remove_data)
            production.run("reset-shard", "--yes", "shard0")
            exit_statuses = {}
            for origin in ["staging", "production"]:
                arguments = [*production.target_arguments, "--input", f"{root}/{origin}"]
                result = run_waybill("restore", *arguments, "--shard", "shard0", check=False)
                print(f"{origin}: {result.stdout}{result.stderr}")
                exit_statuses[origin] = result.returncode
            origins = production.connect().app.parcels.distinct("origin")
            if origins != ["production"]:
                return f"production holds documents of {origins}; exit statuses: {exit_statuses}"
            return None


run_case(case)
