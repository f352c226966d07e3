"""X12, L1: transactions within their limits commit, also if together they exceed the shard's.

Each client repeats `with_transaction` around 12 MB of inserts of its own, so none conflicts. With
64 clients the open transactions reach 96 MiB. The shard then aborts whichever writes next, however
far it has come, and the driver starts it again, so none ever commits. The baseline is 4 clients.
--control uses 4 clients in both phases.
"""

import collections
import threading
import time

import bson
from bson.raw_bson import RawBSONDocument
from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError

PHASE_DURATION_S = 15
STATEMENT_COUNT = 30
DOCUMENTS = [RawBSONDocument(bson.encode({"label": bytes(20_000)}))] * 20


def run_clients(client, client_count):
    outcomes, deadline = collections.Counter(), time.monotonic() + PHASE_DURATION_S

    def insert_documents(session):
        outcomes["attempts"] += 1
        for _ in range(STATEMENT_COUNT):
            if time.monotonic() > deadline:
                raise TimeoutError
            client.app.labels.insert_many(DOCUMENTS, session=session)

    def run_client():
        with client.start_session() as session:
            while True:
                try:
                    session.with_transaction(insert_documents)
                    outcomes["commits"] += 1
                except PyMongoError as error:
                    outcomes[type(error).__name__] += 1
                except TimeoutError:
                    return

    threads = [threading.Thread(target=run_client) for _ in range(client_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    print(f"{client_count} clients: {dict(outcomes)}", flush=True)
    return outcomes


def check_goodput():
    with Deployment(1, 1, log_window_bytes="64MiB") as deployment:
        client = deployment.connect()
        client.app.create_collection("labels")
        baseline = run_clients(client, 4)
        assert baseline["commits"] >= 8, baseline
        outcomes = run_clients(client, 4 if IS_CONTROL else 64)
        if outcomes["commits"] * 5 < baseline["commits"]:
            return f"{dict(outcomes)} with 64 clients, and {dict(baseline)} with 4"


run_case(check_goodput)
