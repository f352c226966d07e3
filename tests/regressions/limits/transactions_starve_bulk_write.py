"""X6, E5: a plain write waits 500 ms for a transaction that holds its document, and then aborts it.

Each of 20 clients keeps running transactions of about 30 ms on its own depot's document. A
`bulkWrite` with one update per depot waits until none of them is locked. New transactions take
locks meanwhile, and none lasts 500 ms, so it fails with code 262 after 10 s and has written
nothing.
--control sends the same updates one by one, which takes under a second.
"""

import random
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo import UpdateOne
from pymongo.errors import OperationFailure

DEPOT_COUNT = 20


def check_bulk_write():
    with Deployment(1, 1) as deployment:
        client = deployment.connect(retryWrites=False)
        depots = client.app.depots
        depots.insert_many({"_id": key} for key in range(DEPOT_COUNT))
        stopped, commits = threading.Event(), []

        def run_client(key):
            def count_parcel(session):
                depots.update_one({"_id": key}, {"$inc": {"parcel_count": 1}}, session=session)
                time.sleep(random.uniform(0.02, 0.04))

            with client.start_session() as session:
                while not stopped.is_set():
                    commits.append(session.with_transaction(count_parcel))

        for key in range(DEPOT_COUNT):
            threading.Thread(target=run_client, args=[key], daemon=True).start()
        wait_until(lambda: len(commits) > 200, "200 commits")
        updates = [UpdateOne({"_id": key}, {"$set": {"fee": key}}) for key in range(DEPOT_COUNT)]
        start_time = time.monotonic()
        try:
            for batch in [[update] for update in updates] if IS_CONTROL else [updates]:
                depots.bulk_write(batch, ordered=False)
        except OperationFailure as error:
            return f"after {time.monotonic() - start_time:.0f} s: {error.details.get('errmsg')}"
        finally:
            stopped.set()
        print(f"the updates took {time.monotonic() - start_time:.1f} s")


run_case(check_bulk_write)
