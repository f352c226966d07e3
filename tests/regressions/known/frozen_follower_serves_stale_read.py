"""B6, W7: a follower is paused together with its clocks, as a virtual machine is, for 3.5 s.
max_follower_lag_ms is 2,000.

A counter is incremented at the start of the pause through router-0. The other two members are
unreachable when the follower resumes, and router-1 then reads from it.
Expected: a refusal, or a value that was current within the last 2 s.
Got: the value from before the pause.
--control pauses the process but not its clocks. PAUSE_S changes the duration. The script makes up
to 5 trials.
"""

import os
import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo import ReadPreference
from recovery_support import call_or_none
from shifted_clocks import ShiftedClocks

PAUSE_S = float(os.environ.get("PAUSE_S", "3.5"))
MAX_LAG_S = 2


def case():
    with Deployment(1, 2, balancer_primary_interval_ms=0) as deployment:
        writer = deployment.connect(0).test.parcels
        reader = deployment.connect(1, retryReads=False).test.get_collection(
            "parcels", read_preference=ReadPreference.SECONDARY
        )
        writer.insert_one({"_id": 1, "count": 0})
        frozen = deployment.wait_for_members("shard0")[1]
        frozen.stop()
        clocks, frozen_s = ShiftedClocks(frozen), 0.0
        frozen.start()
        others = [member for member in deployment.sets["shard0"] if member is not frozen]
        for trial in range(5):
            while deployment.wait_for_members("shard0")[0] is frozen:
                deployment.run("step-down", "shard0")
            for _ in range(6):
                reader.find_one()
            frozen.process.send_signal(signal.SIGSTOP)
            time.sleep(0.01)
            start_time = time.monotonic()
            # More batches than the paused member's socket receives.
            for _ in range(100):
                count = writer.find_one_and_update(
                    {"_id": 1}, {"$inc": {"count": 1}}, return_document=True
                )["count"]
            write_time = time.monotonic()
            time.sleep(max(0, start_time + PAUSE_S - write_time))
            for member in others:
                member.stop()
            if not IS_CONTROL:
                frozen_s += time.monotonic() - start_time
                clocks.set_shifts(all_clocks_s=-frozen_s)
            frozen.process.send_signal(signal.SIGCONT)
            lag_s = time.monotonic() - write_time
            document = call_or_none(
                f"trial {trial}", lambda: reader.find_one({"_id": 1}, max_time_ms=1000)
            )
            if document and document["count"] < count and lag_s > MAX_LAG_S * 1.1:
                return (
                    f"count={document['count']} was served {lag_s:.1f} s after count={count} was "
                    "acknowledged"
                )
            for member in others:
                member.start()


run_case(case)
