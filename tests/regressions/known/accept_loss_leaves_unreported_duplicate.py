"""accept-loss returns a document to a unique value that another has taken since. Only a later
verifyGlobalIndex names the two.

Expected: one holder of the value, or an output that names the duplicate.
--control stops the surviving member after the value was freed.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import (
    call_or_none,
    reboot_set,
    wait_for_consent_or_election,
    wait_for_replication,
)


def check_uniqueness():
    with Deployment(shard_count=2, balancer_enabled=False) as deployment:
        client = deployment.connect()
        pallets = client.ravelo.pallets
        client.admin.command("shardCollection", pallets.full_name, key={"_id": 1})
        client.admin.command("split", pallets.full_name, middle={"_id": 1})
        for key in (0, 1):
            client.admin.command(
                "moveChunk", pallets.full_name, find={"_id": key}, to=f"shard{key}"
            )
        pallets.insert_one({"_id": 1, "barcode": "barcode17"})
        pallets.create_index("barcode", name="barcode", unique=True, **{"global": True})

        def free_value():
            pallets.update_one({"_id": 1}, {"$set": {"barcode": "barcode18"}})

        if IS_CONTROL:
            free_value()
        primary, survivor, _ = deployment.wait_for_members("shard1")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        free_value()
        pallets.insert_one({"_id": 0, "barcode": "barcode17"})
        reboot_set(deployment, "shard1", lambda node: node is survivor or node.remove_data())
        assert wait_for_consent_or_election(deployment, "shard1"), "shard1 needed no consent"
        result = deployment.run("accept-loss", "shard1", "--yes")
        documents = wait_until(lambda: call_or_none("find", lambda: list(pallets.find())), "a scan")
        holder_count = sum(document["barcode"] == "barcode17" for document in documents)
        if holder_count == 1 or "barcode17" in result.stdout + result.stderr:
            return None
        return f"{holder_count} documents have the value, and the command printed: {result.stdout}"


run_case(check_uniqueness)
