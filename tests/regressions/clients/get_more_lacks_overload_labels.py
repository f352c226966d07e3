"""A getMore that the router refuses for overload lacks SystemOverloadedError, so its scan fails.

Expected (E5, L9): code 462 has that label, so PyMongo repeats the command after a back-off, as it
does for a find, and the cursor loses no document. --control sends a find in place of the getMore.
"""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import OperationFailure
from pymongo.monitoring import CommandListener

COMMAND_LIMIT = 2
DOCUMENT_COUNT = 5000
COMMAND_NAME = "find" if IS_CONTROL else "getMore"


class RefusalListener(CommandListener):
    """Also records the refusals that the driver hides by repeating the command."""

    def __init__(self):
        self.label_lists = []

    def started(self, event):
        pass

    def succeeded(self, event):
        pass

    def failed(self, event):
        if event.command_name == COMMAND_NAME and event.failure.get("code") == 462:
            self.label_lists.append(event.failure.get("errorLabels", []))


@contextmanager
def ignore_refusal():
    try:
        yield
    except OperationFailure as error:
        if error.code != 462:
            raise


def occupy_command_slot(collection, stop):
    while not stop.is_set():
        with ignore_refusal(), collection.watch(max_await_time_ms=1000) as stream:
            stream.try_next()


def case():
    settings = {"cache_bytes": "64MiB", "max_running_command_count": COMMAND_LIMIT}
    with Cluster(shard_count=1, router_count=1, **settings) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.insert_many({"_id": index} for index in range(DOCUMENT_COUNT))
        listener, stop, documents = RefusalListener(), threading.Event(), []
        database = cluster.connect(event_listeners=[listener]).tracking
        session = database.client.start_session()
        cursor_id = database.command("find", "parcels", batchSize=0, session=session)["cursor"][
            "id"
        ]

        def read_batch(batch_size):
            reply = database.command(
                "getMore", cursor_id, collection="parcels", batchSize=batch_size, session=session
            )
            documents.extend(reply["cursor"]["nextBatch"])
            return reply["cursor"]["id"]

        def provoke_refusal():
            with ignore_refusal():
                if IS_CONTROL:
                    database.parcels.find_one()
                else:
                    read_batch(1)
            return listener.label_lists

        with ThreadPoolExecutor(COMMAND_LIMIT) as executor:
            futures = [
                executor.submit(occupy_command_slot, parcels, stop) for _ in range(COMMAND_LIMIT)
            ]
            try:
                wait_until(provoke_refusal, f"a {COMMAND_NAME} to be refused")
            finally:
                stop.set()
        for future in futures:
            future.result()
        for labels in listener.label_lists:
            if "SystemOverloadedError" not in labels:
                return f"code 462 has the labels {labels}"
        while read_batch(DOCUMENT_COUNT) != 0:
            pass
        if sorted(document["_id"] for document in documents) != list(range(DOCUMENT_COUNT)):
            return f"the cursor returned {len(documents)} documents, expected each one once"
    return None


run_case(case)
