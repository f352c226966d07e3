"""A shard whose surviving documents violate a lost unique index serves no collection.

One follower of shard0 is down while a duplicate is deleted and two unique indexes are built, one of
them with an expiry. The other two members then lose their disks.

Expected: the shard serves again; the violated index is not listed, and the other one is enforced.
Got: every request failed with code 262, and so did dropIndexes.
--control has no duplicate, so both indexes stay.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import accept_lost_entries, call_or_none


def case():
    with Deployment(1, 1, request_timeout_ms=5000, balancer_enabled=False) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_many(
            {"_id": key, "code": key if IS_CONTROL else 0, "label": key} for key in range(2)
        )
        time.sleep(0.5)
        *lost_members, survivor = deployment.wait_for_members("shard0")
        survivor.stop()
        parcels.delete_one({"_id": 1})
        parcels.create_index("label", unique=True)
        parcels.create_index("code", unique=True, expireAfterSeconds=3600)
        for member in lost_members:
            member.stop()
        for member in lost_members:
            member.remove_data()
            member.remove_marker()
        for member in [survivor, *lost_members]:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        if not call_or_none("createIndex", lambda: parcels.create_index("hub")):
            return "the shard does not serve"
        names = set(parcels.index_information())
        if names != {"_id_", "label_1", "hub_1", *(["code_1"] if IS_CONTROL else [])}:
            return f"the indexes are {names}"
        if call_or_none("duplicate", lambda: parcels.insert_one({"code": 5, "label": 0})):
            return "the listed unique index accepted a duplicate"
        parcels.insert_one({"code": 6, "label": 6})
    return None


run_case(case)
