#!/usr/bin/env python3
"""A running router does not learn that config members were replaced.

Steps: two config members die in turn, and each is replaced as operations.md describes, including
the update of `config_members` for the next restarts. Meanwhile the router writes to a collection
whose map it holds. Then the last original config member dies. The two successors are a healthy
majority with a primary. Replacing all three config members has the same effect.

Expected (R16: "Routers learn the change by themselves"): the router uses the config service.
Got: until it restarts, every command that needs the config service fails with "no member of config
is reachable", and names the removed members.

--control restarts the router before the last original config member dies.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError


def case():
    with Deployment(balancer_enabled=False) as deployment:
        client = deployment.connect(retryReads=False, timeoutMS=20000)
        client.test.parcels.insert_one({"_id": 0})
        for index in range(2):
            deployment.sets["config"][index].stop()
            deployment.replace_member(deployment.sets["config"][index], f"config-{index + 3}")
            deployment.write_settings()
            for _ in range(120):
                client.test.parcels.update_one({"_id": 0}, {"$inc": {"count": 1}})
                time.sleep(0.1)
        if IS_CONTROL:
            deployment.routers[0].stop()
            deployment.routers[0].start()
        deployment.sets["config"][2].stop()
        time.sleep(3)
        try:
            client.test.events.insert_one({"_id": 0})
        except PyMongoError as error:
            print(deployment.run("status", check=False).stdout)
            return (
                "an insert into a new collection failed although the config service has a "
                f"primary: {str(error)[:300]}"
            )


run_case(case)
