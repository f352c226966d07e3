"""recover-config during a shard's repair of a lost shardCollection drops every index.

A follower is down during shardCollection, and the two other members then lose their disks. While
the repair repeats the re-keying, the config members lose their disks, and the operator runs
recover-config once the shard has switched to the new key.
Expected: the indexes exist, and the unique one is enforced from the shard's first write on.
--control loses the config disks after the repair has ended.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import DuplicateKeyError
from recovery_support import (
    format_shard,
    lose_majority,
    reboot_set,
    remove_data,
    restart_router,
    wait_for_replication,
    wait_until_serving,
)


def case():
    with Deployment(1, 1) as deployment:
        client = deployment.connect()
        parcels = client.app.parcels
        names = [parcels.create_index("tags"), parcels.create_index(["hub", "code"], unique=True)]
        parcels.insert_many(
            {"_id": key, "hub": key, "code": 0, "tags": [0]} for key in range(10000)
        )
        primary, _, survivor = deployment.wait_for_members("shard0")
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        lose_majority(deployment, survivor)
        wait_until(lambda: "the shard key of app.parcels" in survivor.read_log(), "the re-keying")
        if IS_CONTROL:
            assert wait_until_serving(parcels)
        reboot_set(deployment, "config", remove_data)
        wait_until(lambda: "collection_rekeyed" in survivor.read_log(), "the new shard key")
        deployment.run("recover-config", "--shard", format_shard(deployment, "shard0"), "--yes")
        parcels = restart_router(deployment).app.parcels
        assert wait_until_serving(parcels)
        try:
            parcels.insert_one({"_id": -1, "hub": 0, "code": 0})
        except DuplicateKeyError:
            missing_names = set(names) - set(parcels.index_information())
            return missing_names and f"recover-config has omitted {missing_names}"
        return "a duplicate of a unique key is accepted"


run_case(case)
