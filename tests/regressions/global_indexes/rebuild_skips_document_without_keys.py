"""G1, G3: release 0.3.0 has restored documents that a global index cannot hold, without entries.

Expected: verifyGlobalIndex lists them. The next rebuild does not make an index readable that lacks
them, so look-ups then find every document.
"""

import os

from harness import run_case, run_waybill, wait_until
from recovery_support import reboot_set
from saved_state import SavedDeployment

KEYS = range(20)
ARRAY_KEYS = KEYS[::5]


def create_state(deployment):
    client = deployment.connect()
    parcels = client.ravelo.parcels
    client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
    parcels.insert_many(
        {"_id": key, "customer": 7, "depot": ["north", "south"] if key in ARRAY_KEYS else "north"}
        for key in KEYS
    )
    backup_directory = os.path.join(deployment.root, "backup")
    target = deployment.target_arguments
    run_waybill("backup", *target, "--output", backup_directory, binary=deployment.binary)
    parcels.update_many({}, {"$set": {"depot": "south"}})
    parcels.create_index([("customer", 1), ("depot", 1)], name="customer", **{"global": True})
    reboot_set(deployment, "shard0", lambda member: member.remove_data())
    deployment.run("reset-shard", "shard0", "--yes")
    arguments = ["--input", backup_directory, "--shard", "shard0"]
    run_waybill("restore", *target, *arguments, binary=deployment.binary)
    wait_until(lambda: verify_index(client)["complete"], "the rebuild")


def verify_index(client):
    return client.ravelo.command("verifyGlobalIndex", "parcels", index="customer")


def check_index():
    with SavedDeployment("documents_without_entries", "ac39d7a7", create_state) as deployment:
        deployment.start_nodes()
        deployment.wait_for_members("shard0")
        client = deployment.connect()
        reply = verify_index(client)
        if reply["valid"] or sorted(reply["missingIds"]) != list(ARRAY_KEYS):
            return f"verifyGlobalIndex answers {reply}"
        reboot_set(deployment, "shard0", lambda member: None)
        parcels = client.ravelo.parcels
        try:
            wait_until(lambda: "customer" not in parcels.index_information(), "the removal", 30)
        except TimeoutError:
            return f"the rebuilt index remains: {verify_index(client)}"
        if not any("index_removed" in node.read_log() for node in deployment.sets["config"]):
            return "no config member has logged index_removed"
        count = parcels.count_documents({"customer": 7})
        return None if count == len(KEYS) else f"a look-up finds {count} documents"


run_case(check_index)
