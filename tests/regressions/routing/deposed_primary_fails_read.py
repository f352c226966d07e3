"""A deposed primary fails a primary read with an error that depends on its outdated state.

Usage: deposed_primary_fails_read.py [document|hint] [--control]

shard0's primary is paused, and a successor is elected. Through router-0, a client then corrects a
document whose weight is no number (`document`), or creates an index (`hint`). After the
acknowledgement, a read goes through router-1, and the former primary resumes 20 ms later.
Expected (W2, B7): the current document, or a retryable error.
Got: code 241 for the overwritten value, or code 2 for the index. Drivers retry neither.
--control resumes the former primary, and lets it step down, before the read.
"""

import signal
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

USES_HINT = "hint" in sys.argv
TRIAL_COUNT = 6


def run_trial(deployment, writer, reader, name):
    writer.tracking[name].insert_one({"_id": 1, "weight": "heavy"})
    reader.tracking[name].find_one()
    primary = deployment.wait_for_members("shard0")[0]
    primary.process.send_signal(signal.SIGSTOP)
    writer.tracking[name].update_one({"_id": 1}, {"$set": {"weight": "12"}})
    if USES_HINT:
        writer.tracking[name].create_index("weight")
    resume = threading.Timer(0.02, primary.process.send_signal, [signal.SIGCONT])
    resume.start()
    if IS_CONTROL:
        time.sleep(1)
    try:
        if USES_HINT:
            reader.tracking[name].find_one({"weight": "12"}, hint="weight_1")
        else:
            reader.tracking[name].find_one({"$expr": {"$gt": [{"$toInt": "$weight"}, 5]}})
    except OperationFailure as error:
        return f"a later primary read failed with code {error.code}: {error.details['errmsg']}"
    finally:
        resume.join()
    print("the read succeeded")
    return None


def run_trials():
    with Deployment(1, 2, balancer_enabled=False) as deployment:
        writer, reader = deployment.connect(0), deployment.connect(1)
        trials = (run_trial(deployment, writer, reader, f"parcels{n}") for n in range(TRIAL_COUNT))
        return next(filter(None, trials), None)


run_case(run_trials)
