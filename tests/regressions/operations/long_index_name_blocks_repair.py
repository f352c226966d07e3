"""A lost index with a long name that refuses a surviving document blocks every collection of a
shard (V2).

A follower is down while a document with parallel arrays is deleted and an index on them is built.
The index's name has 5,000 bytes. The other two members then lose their disks, and all three start.
Expected: the index is removed, and the shard serves. --control uses a name of 50 bytes.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import lose_majority, wait_for_replication, wait_until_serving


def case():
    with Deployment(1, 1) as deployment:
        database = deployment.connect(retryReads=False).app
        database.hubs.insert_one({"_id": 0})
        database.parcels.insert_one({"_id": 0, "tags": [0, 1], "labels": [0, 1]})
        primary, _, survivor = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        database.parcels.delete_one({"_id": 0})
        database.parcels.create_index(["tags", "labels"], name="n" * (50 if IS_CONTROL else 5000))
        lose_majority(deployment, survivor)
        deployment.wait_for_members("shard0")
        if wait_until_serving(database.hubs):
            return None
        return "the shard serves no collection"


run_case(case)
