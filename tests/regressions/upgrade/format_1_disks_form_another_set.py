"""A shard that starts on disks from before the upgrade from b21c06d gets another identifier, and is
refused although it holds every document (V2, V3).

The operator stops the cluster, copies shard0's data directories and upgrades. shard0 then loses its
disks and starts on the copies. Expected: it serves, as on old disks of any later release.
--control takes the copies after the upgrade.
"""

import time

from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, reboot_set, restore_data, save_data
from saved_state import SavedDeployment


def create_state(deployment):
    deployment.connect().app.parcels.insert_one({"_id": 1})


def restart_cluster(deployment, saves_data):
    deployment.stop_nodes()
    if saves_data:
        for member in deployment.sets["shard0"]:
            save_data(member)
    deployment.start_nodes()
    deployment.wait_for_members("shard0")
    assert deployment.connect().app.parcels.find_one()
    time.sleep(1)


def case():
    with SavedDeployment(
        "one_document", "b21c06d", create_state, request_timeout_ms=4000
    ) as deployment:
        restart_cluster(deployment, saves_data=not IS_CONTROL)
        if IS_CONTROL:
            restart_cluster(deployment, saves_data=True)
        reboot_set(deployment, "shard0", restore_data)
        time.sleep(4)
        if call_or_none("find", deployment.connect(retryReads=False).app.parcels.find_one):
            return None
        result = deployment.run("reset-shard", "--yes", "shard0", check=False)
        return (
            f"shard0 is refused; reset-shard exits with {result.returncode}: {result.stderr[-250:]}"
        )


run_case(case)
