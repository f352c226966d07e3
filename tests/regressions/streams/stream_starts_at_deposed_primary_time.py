"""A new change stream returns a write that was acknowledged before watch() was called.

Usage: stream_starts_at_deposed_primary_time.py [--control]

shard0's primary is paused, and a successor is elected. A client deletes a document through
router-0. After the acknowledgement, it opens a stream through router-1, in the same causally
consistent session, and the former primary resumes 20 ms later.
Expected (S1): the stream "returns the writes that commit from then on".
Got: its first event is the earlier delete.
--control resumes the former primary, and lets it step down, before the stream is opened.
"""

import signal
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case

TRIAL_COUNT = 6


def run_trial(deployment, writer, consumer, name):
    writer.tracking[name].insert_one({"_id": "earlier"})
    consumer.tracking[name].find_one()
    primary = deployment.wait_for_members("shard0")[0]
    primary.process.send_signal(signal.SIGSTOP)
    with writer.start_session() as write_session, consumer.start_session() as session:
        writer.tracking[name].delete_one({"_id": "earlier"}, session=write_session)
        session.advance_cluster_time(write_session.cluster_time)
        session.advance_operation_time(write_session.operation_time)
        resume = threading.Timer(0.02, primary.process.send_signal, [signal.SIGCONT])
        resume.start()
        if IS_CONTROL:
            time.sleep(1)
        with consumer.tracking[name].watch(session=session) as stream:
            resume.join()
            writer.tracking[name].insert_one({"_id": "later"})
            event = stream.next()
    if event["documentKey"]["_id"] != "later":
        return f"the first event is the earlier {event['operationType']} at {event['clusterTime']}"
    print("the first event is the later insert")
    return None


def run_trials():
    with Deployment(1, 2, balancer_enabled=False) as deployment:
        writer, consumer = deployment.connect(0), deployment.connect(1)
        trials = (
            run_trial(deployment, writer, consumer, f"parcels{n}") for n in range(TRIAL_COUNT)
        )
        return next(filter(None, trials), None)


run_case(run_trials)
