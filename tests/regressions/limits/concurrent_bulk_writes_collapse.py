"""L1, L4, L15: bulk writes wait for their turn, and only slow or silent clients are closed.

20 loaders call `insert_many` in a loop, each with 40 MB, which PyMongo sends as one message. Their
requests exceed max_client_buffer_bytes (512 MiB), so the router closes the oldest connection and
stops its command. That is the one closest to its end, so no call succeeds. The baseline is 6
loaders on the same cluster. --control uses 6 loaders in both phases.
"""

import collections
import os
import threading
import time

import bson
from bson.raw_bson import RawBSONDocument
from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError

PHASE_DURATION_S = 20
# Without an _id, so that each attempt inserts new documents. Zeros keep the disk use low.
DOCUMENTS = [RawBSONDocument(bson.encode({"label": os.urandom(16) + bytes(20_000)}))] * 2000


def run_loaders(deployment, loader_count):
    """Returns the outcomes of the calls that end within the phase."""
    outcomes, deadline = collections.Counter(), time.monotonic() + PHASE_DURATION_S

    def run_loader():
        with deployment.connect() as client:
            while time.monotonic() < deadline:
                try:
                    client.app.labels.insert_many(DOCUMENTS)
                    outcome = "success"
                except PyMongoError as error:
                    outcome = type(error).__name__
                    time.sleep(0.1)
                if time.monotonic() < deadline:
                    outcomes[outcome] += 1

    threads = [threading.Thread(target=run_loader) for _ in range(loader_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    deployment.connect().app.labels.drop()
    print(f"{loader_count} loaders: {dict(outcomes)}", flush=True)
    return outcomes


def check_goodput():
    with Deployment(1, 1, log_window_bytes="64MiB") as deployment:
        baseline = run_loaders(deployment, 6)
        assert baseline["success"] >= 6 and len(baseline) == 1, baseline
        outcomes = run_loaders(deployment, 6 if IS_CONTROL else 20)
        if outcomes["success"] * 5 < baseline["success"]:
            return f"{dict(outcomes)} with 20 loaders, and {dict(baseline)} with 6"


run_case(check_goodput)
