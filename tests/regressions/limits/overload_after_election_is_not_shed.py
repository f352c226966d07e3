"""L1, and the README's known issue: an overload that follows an election is shed as promptly as
any.

The members of a shard run for 3% of the time under `waybill bench`, and the primary sheds. It then
stops, and hands over. For 3 s its successor takes the queue for the election's backlog, and admits
everything. The script compares the median latency of admitted reads from 1 to 3 s after the
election with that of the steady overload. --control omits the hand-over.
"""

import signal
import statistics
import threading
import time

import harness
from deployment import Deployment

HAS_ELECTION = not harness.IS_CONTROL
# The control needs the overload too.
harness.IS_CONTROL = False

from overload import Connection, Overload  # noqa: E402


def check_latency():
    with Deployment(1, 1, balancer_enabled=False) as deployment:
        deployment.connect().app.parcels.insert_one({"_id": 0})
        primary, samples = deployment.wait_for_members("shard0")[0], []

        def run_reader():
            connection = Connection(deployment.routers[0].port)
            while True:
                start_time = time.monotonic()
                if connection.run_command({"find": "parcels", "filter": {"_id": 0}})["ok"]:
                    samples.append((start_time, time.monotonic() - start_time))
                time.sleep(0.02)

        def get_median(start_time, end_time):
            return statistics.median(
                duration for time_s, duration in samples if start_time <= time_s < end_time
            )

        with Overload().apply(deployment, deployment.sets["shard0"]):
            threading.excepthook = lambda _: None
            for _ in range(20):
                threading.Thread(target=run_reader, daemon=True).start()
            time.sleep(6)
            before_s = get_median(time.monotonic() - 3, time.monotonic())
            if HAS_ELECTION:
                primary.process.send_signal(signal.SIGTERM)
                harness.wait_until(
                    lambda: any(
                        report["state"] == "primary" and report["name"] != primary.name
                        for report in deployment.get_status().values()
                        if report["name"].startswith("shard0")
                    ),
                    "another primary",
                )
            election_time = time.monotonic()
            time.sleep(11)
        early_s = get_median(election_time + 1, election_time + 2.5)
        late_s = get_median(election_time + 7, election_time + 10)
        summary = f"{before_s:.3f} s before, {early_s:.3f} s after 1 s, {late_s:.3f} s after 7 s"
        print(summary)
        if early_s > 2 * max(before_s, late_s):
            return f"admitted reads took {summary}"


harness.run_case(check_latency)
