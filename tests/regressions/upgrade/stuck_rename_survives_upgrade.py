"""A rename that commit 69cc460 began on a routing table above the limit of a log entry never ends.

The collection has 7,000 ranges whose bounds have 15 kB. Then every node restarts with this release.

Expected: the collection serves under its old name.
Got: both names fail with code 262.
--control uses bounds of 15 bytes, so the rename completes.
"""

import time

from harness import IS_CONTROL, run_case
from recovery_support import call_or_none
from saved_state import SavedDeployment


def create_state(deployment):
    client = deployment.connect()
    client.admin.command("balancerStop")
    client.admin.command("shardCollection", "freight.shipments", key={"k": 1})
    client.freight.shipments.insert_one({"k": "a"})
    padding = "x" * (15 if IS_CONTROL else 15_000)
    for batch in range(7):
        middles = [{"k": f"{batch} {index:04}{padding}"} for index in range(1000)]
        client.admin.command("split", "freight.shipments", middles=middles)
    call_or_none(
        "rename",
        lambda: client.admin.command(
            "renameCollection", "freight.shipments", to="freight.archive", maxTimeMS=2000
        ),
    )
    for node in deployment.nodes.values():
        node.stop()


def case():
    name = "oversized_rename" + ".control" * IS_CONTROL
    with SavedDeployment(name, "69cc460", create_state) as deployment:
        deployment.start_nodes()
        collection = deployment.connect().freight["archive" if IS_CONTROL else "shipments"]
        deadline = time.monotonic() + 40
        while not call_or_none("read", lambda: collection.find_one({"k": "a"})):
            if time.monotonic() > deadline:
                return "the collection is not served"
            time.sleep(0.5)
        collection.insert_one({"k": "b"})
        collection.drop()
    return None


run_case(case)
