"""recover-config gets the backup of another cluster, which has other users.

Expected: it refuses that backup, and then accepts the cluster's own.
"""

from archive_support import take_backup
from deployment import Deployment
from harness import BASE_PORT, run_case
from recovery_support import format_shard, reboot_set, remove_data


def case():
    with Deployment() as deployment, Deployment(base_port=BASE_PORT + 50) as other:
        other.connect().admin.command("createUser", "stranger", pwd="secret", roles=[])
        foreign_backup, own_backup = take_backup(other), take_backup(deployment)
        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        arguments = ["recover-config", "--yes", "--shard", format_shard(deployment, "shard0")]
        result = deployment.run(*arguments, "--backup", foreign_backup, check=False)
        if result.returncode == 0 or other.settings["cluster_uuid"] not in result.stderr:
            return f"with the other cluster's backup: {result.stdout}{result.stderr}"
        deployment.run(*arguments, "--backup", own_backup)
        return None


run_case(case)
