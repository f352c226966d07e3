"""A router whose clocks were stopped during a pause generates ObjectIds with the old time.

Expected: the `_id` of an upsert holds the time of its creation. Got: it is as old as the pause was
long, until the router has read the config members' clocks twice.
--control lets the clocks run during the pause.
"""

import datetime
import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from shifted_clocks import ShiftedClocks

PAUSE_S = 10
TOLERANCE_S = 4
UPSERT_COUNT = 20


def check_generated_ids():
    deployment = Deployment(balancer_enabled=False)
    router = deployment.routers[0]
    clocks = ShiftedClocks(router)
    with deployment:
        parcels = deployment.connect().tracking.parcels
        parcels.insert_one({})
        router.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        clocks.set_shifts(all_clocks_s=0 if IS_CONTROL else -PAUSE_S)
        router.process.send_signal(signal.SIGCONT)
        ages_s = []
        for serial in range(UPSERT_COUNT):
            start_time = datetime.datetime.now(datetime.UTC)
            result = parcels.update_one({"serial": serial}, {"$set": {"a": 1}}, upsert=True)
            ages_s.append(round((start_time - result.upserted_id.generation_time).total_seconds()))
            time.sleep(0.1)
        if max(ages_s) > TOLERANCE_S:
            return f"the generated ids were {ages_s} s old"
        return None


run_case(check_generated_ids)
