"""A consumer that copies a collection and then streams from the copy's time loses a write after the
members of a shard crash and restart.

Usage: restart_reuses_time_of_causal_read.py [--control]

In a causally consistent session, the consumer takes the operationTime T of a ping, and reads a
collection of shard0 from the primary, with afterClusterTime T. Then shard0's members are killed and
restarted, and another client inserts through another router.
Expected (compatibility.md, last paragraph): the insert is in the copy or in a stream from T.
Got: the insert has a time below T, and is in neither.
--control leaves the members running.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case

TRIAL_COUNT = 10


def run_trial(deployment, consumer, writer, key):
    members = deployment.wait_for_members("shard0")
    time.sleep(2 - time.time() % 1)
    # Writes to shard1 raise the counter of router-0's hybrid time.
    for _ in range(60):
        consumer.busy.scans.insert_one({})
    parcels = consumer.tracking.parcels
    with consumer.start_session(causal_consistency=True) as session:
        consumer.admin.command("ping", session=session)
        start_time = session.operation_time
        copied_keys = {parcel["_id"] for parcel in parcels.find(session=session)}
    if not IS_CONTROL:
        for member in members:
            member.process.kill()
        for member in members:
            member.stop()
            member.start()
    reply = writer.tracking.command("insert", "parcels", documents=[{"_id": key}])
    print(f"start_time={start_time} write_time={reply['operationTime']} now={time.time():.2f}")
    parcels.insert_one({"_id": f"end{key}"})
    streamed_keys = set()
    with parcels.watch(start_at_operation_time=start_time) as stream:
        while (streamed_key := stream.next()["documentKey"]["_id"]) != f"end{key}":
            streamed_keys.add(streamed_key)
    if key not in copied_keys | streamed_keys:
        return (
            f"the insert of _id={key} at {reply['operationTime']} is neither in the copy nor in "
            f"the stream from {start_time}"
        )
    return None


def run_trials():
    with Deployment(2, 2, balancer_enabled=False) as deployment:
        consumer, writer = deployment.connect(0), deployment.connect(1)
        consumer.admin.command("enableSharding", "tracking", primaryShard="shard0")
        consumer.admin.command("enableSharding", "busy", primaryShard="shard1")
        consumer.busy.scans.insert_one({})
        writer.tracking.parcels.insert_one({"_id": "first"})
        trials = (run_trial(deployment, consumer, writer, key) for key in range(TRIAL_COUNT))
        return next(filter(None, trials), None)


run_case(run_trials)
