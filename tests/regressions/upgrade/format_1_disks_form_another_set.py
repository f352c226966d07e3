"""A shard that starts on disks from before the upgrade from b21c06d gets another identifier, and is
refused although it holds every document (V2, V3).

The operator stops the cluster, copies shard0's data directories and upgrades. shard0 then loses its
disks and starts on the copies. Expected: it waits for accept-loss, and then serves.
--control takes the copies after the upgrade.
"""

import time

from harness import IS_CONTROL, run_case, wait_until
from recovery_support import reboot_set, restore_data, save_data, wait_until_serving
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


def get_outcome(deployment):
    status = deployment.get_status()
    for member in deployment.sets["shard0"]:
        if status[member.name]["state"] == "primary":
            return "elected"
        if "accept-loss" in status[member.name].get("waiting_for", ""):
            return "waiting"
    return None


def case():
    with SavedDeployment(
        "one_document", "b21c06d", create_state, request_timeout_ms=4000
    ) as deployment:
        restart_cluster(deployment, saves_data=not IS_CONTROL)
        if IS_CONTROL:
            restart_cluster(deployment, saves_data=True)
        reboot_set(deployment, "shard0", restore_data)
        if not IS_CONTROL:
            wait_until(lambda: get_outcome(deployment), "an election or a request for consent")
            if get_outcome(deployment) == "elected":
                return "shard0 has elected a primary without consent"
            deployment.run("accept-loss", "shard0", "--yes")
        parcels = deployment.connect(retryReads=False).app.parcels
        if not wait_until_serving(parcels, 20):
            return "shard0 is refused"
        parcels.insert_one({"_id": 2})
        keys = parcels.distinct("_id")
        return keys != [1, 2] and f"the collection has the keys {keys}"


run_case(case)
