"""Q9, R17, X3: a member whose wall clock is two days behind restarts while another member is down,
and becomes primary.

100 documents are stamped with $currentDate under a TTL index of one day. The third member then
returns.
Expected: with one wrong clock, TTL deletes nothing early. A write may be refused while the time is
unconfirmed.
Got: $currentDate is two days old, and TTL deletes all 100 documents seconds after the third
member's return.
--control keeps the third member running. --ahead makes the clock two days ahead instead.
"""

import datetime
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo import UpdateOne
from recovery_support import call_or_none
from shifted_clocks import ShiftedClocks

DAY_S = 86400


def case():
    with Deployment(
        ttl_interval_ms=500, request_timeout_ms=4000, balancer_primary_interval_ms=0
    ) as deployment:
        collection = deployment.connect(tz_aware=True).test.sessions
        collection.create_index("time", expireAfterSeconds=DAY_S)
        collection.insert_many(
            {"_id": key, "time": datetime.datetime.now(datetime.UTC)} for key in range(100)
        )
        _, wrong, absent = deployment.wait_for_members("shard0")
        if not IS_CONTROL:
            absent.stop()
        wrong.stop()
        ShiftedClocks(wrong).set_shifts(
            wall_clock_s=2 * DAY_S if "--ahead" in sys.argv else -2 * DAY_S
        )
        wrong.start()
        time.sleep(1)

        def is_primary():
            if deployment.get_status()[wrong.name]["state"] == "primary":
                return True
            deployment.run("step-down", "shard0", check=False)

        wait_until(is_primary, f"{wrong.name} to become primary")
        updates = [UpdateOne({"_id": key}, {"$currentDate": {"time": True}}) for key in range(100)]
        call_or_none("modified_count", lambda: collection.bulk_write(updates).modified_count)
        time.sleep(1.5)
        error_s = collection.find_one()["time"].timestamp() - time.time()
        print(f"$currentDate is off by {error_s:.0f} s")
        if not IS_CONTROL:
            absent.start()
        time.sleep(8)
        if (count := len(list(collection.find()))) != 100:
            return (
                f"{count} of 100 documents remain 10 s after they were stamped, under a TTL "
                "of one day"
            )
        if abs(error_s) > 60:
            return f"$currentDate is off by {error_s:.0f} s"


run_case(case)
