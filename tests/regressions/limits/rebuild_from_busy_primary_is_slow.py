"""B11, and the README's known issue: a rebuild copies only from the primary, and yields to its
load.

A follower loses its disk twice, with 200 MB of documents: first on an idle shard, and then while
the primary is saturated by updates, although the other follower has time. --control omits the load.
"""

import os
import random
import subprocess
import time

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill, wait_until

MAX_RATIO = 3


def measure_rebuild(deployment, timeout_s):
    follower = deployment.wait_for_members("shard0")[1]
    follower.stop()
    follower.remove_data()
    finished_count, start_time = follower.read_log().count("rebuild_finished"), time.monotonic()
    follower.start()
    wait_until(
        lambda: (
            follower.read_log().count("rebuild_finished") > finished_count
            or time.monotonic() > start_time + timeout_s
        ),
        "the rebuild",
        timeout_s + 5,
    )
    return time.monotonic() - start_time


def check_rebuild():
    with Deployment(1, 3, log_window_bytes="16MiB") as deployment:
        uri = "mongodb://" + ",".join(router.address for router in deployment.routers)
        bench = ["bench", "--uri", uri, "--ranges", "0", "--documents", "100000"]
        bench += ["--mix", "update=100", "--threads", "2", "--skip-verification"]
        run_waybill(*bench, "--duration", "0.1")
        # On one CPU, the load saturates the primary on any host.
        primary = deployment.wait_for_members("shard0")[0]
        cpu = random.choice(list(os.sched_getaffinity(0)))
        for thread_id in os.listdir(f"/proc/{primary.process.pid}/task"):
            os.sched_setaffinity(int(thread_id), {cpu})
        idle_s = measure_rebuild(deployment, 15)
        bench += ["--skip-load", "--duration", "100", "--zipf", "0"]
        bench += ["--rate", "10"] if IS_CONTROL else ["--connections", "400"]
        output = subprocess.DEVNULL
        writer = subprocess.Popen([WAYBILL, *bench], stdout=output, stderr=output)
        try:
            time.sleep(6)
            busy_s = measure_rebuild(deployment, 5 * idle_s)
        finally:
            writer.kill()
            writer.wait()
        summary = (
            f"the rebuild took {idle_s:.1f} s when idle, and at least {busy_s:.1f} s when busy"
        )
        print(summary)
        return summary if busy_s > MAX_RATIO * idle_s else None


run_case(check_rebuild)
