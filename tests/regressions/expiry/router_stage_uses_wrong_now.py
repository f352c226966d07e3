"""R17, X3: a stage that only the router runs gets a wrong `$$NOW`, and returns wrong documents.

The router's wall clock is a day ahead, and it starts while one config member is paused. The
pipeline groups parcels and then selects the overdue groups. All are due in an hour.
Expected: no group, or code 262 (CHANGELOG.md: "`$$NOW` and `$currentDate` are right, or the request
fails with code 262"). Got: every group. --control omits the pause and lets the router read the
config members' clocks first.
"""

import datetime
import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from shifted_clocks import ShiftedClocks

PIPELINE = [
    {"$group": {"_id": "$hub", "due": {"$min": "$due"}}},
    {"$match": {"$expr": {"$lt": ["$due", "$$NOW"]}}},
]


def case():
    deployment = Deployment()
    router = deployment.routers[0]
    clocks = ShiftedClocks(router)
    with deployment:
        due_time = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
        deployment.connect().test.parcels.insert_many(
            {"hub": hub, "due": due_time} for hub in range(10)
        )
        follower = deployment.wait_for_members("config")[1]
        router.stop()
        clocks.set_shifts(wall_clock_s=86400)
        if not IS_CONTROL:
            follower.process.send_signal(signal.SIGSTOP)
        router.start()
        wait_until(lambda: router.read_log().count("node_started") == 2, "the router to start")
        time.sleep(1 if IS_CONTROL else 0)
        database = deployment.connect().test
        reply = database.command("aggregate", "parcels", pipeline=PIPELINE, cursor={}, check=False)
        if reply["ok"] and (groups := reply["cursor"]["firstBatch"]):
            return f"{len(groups)} of 10 groups are reported as overdue an hour early"


run_case(case)
