"""In a config outage, an insert waits for the config service only where guarantees.md says so.

Usage: unlisted_waits_in_config_outage.py [array_key|sharded] [--control]

router-1 holds the map of a collection, and all config members are then killed.
`array_key`: an unordered insert has one document with an array as its shard key, and a valid one.
`sharded`: the collection was given a shard key through router-0, and the insert is valid.
Expected (T2; "Without the config service"): with `array_key`, the valid document is inserted. With
`sharded`, the insert is refused with code 262 and NoWritesPerformed, and nothing is inserted.
--control leaves the config members running.
"""

import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case

IS_SHARDED_LATER = "sharded" in sys.argv


def insert_in_outage():
    with Deployment(1, 2, balancer_enabled=False) as deployment:
        first, second = deployment.connect(0), deployment.connect(1, retryWrites=False)
        if not IS_SHARDED_LATER:
            first.admin.command("shardCollection", "tracking.parcels", key={"hub": 1})
        second.tracking.parcels.insert_one({"hub": 1})
        if IS_SHARDED_LATER:
            first.admin.command("shardCollection", "tracking.parcels", key={"hub": 1})
            first.tracking.parcels.find_one()
        for member in [] if IS_CONTROL else deployment.sets["config"]:
            member.stop()
        documents = [{"hub": 2}] if IS_SHARDED_LATER else [{"hub": [3]}, {"hub": 2}]
        reply = second.tracking.command(
            "insert", "parcels", documents=documents, ordered=False, maxTimeMS=3000, check=False
        )
        if IS_SHARDED_LATER and not IS_CONTROL:
            is_refused = reply.get("code") == 262 and "NoWritesPerformed" in reply["errorLabels"]
            count = first.tracking.parcels.count_documents({})
            return None if is_refused and count == 1 else f"{count} documents after {reply}"
        return None if reply.get("n") == 1 else f"code {reply['code']}: {reply['errmsg']}"


run_case(insert_in_outage)
