"""Q9, R17, X3: after a pause that stops a router's clocks, as that of a virtual machine does, TTL
deletes fresh documents.

The router is paused for 20 s. It then renews 100 documents with `$$NOW`, under a TTL index of 15 s.
All other clocks are right.
Expected: the documents live for 15 s after the renewal. The router may refuse or delay the write
until it knows the time.
Got: `$$NOW` is 20 s old, and TTL deletes all 100 documents within a second of the acknowledgement.
--control lets the clocks run during the pause. --stepped corrects the wall clock before the router
resumes, as a guest agent does.
"""

import datetime
import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from shifted_clocks import ShiftedClocks

PAUSE_S = 20
TTL_S = 15
DOCUMENT_COUNT = 100


def case():
    with Deployment(router_count=2, ttl_interval_ms=200) as deployment:
        router = deployment.routers[0]
        router.stop()
        clocks = ShiftedClocks(router)
        router.start()
        observed = deployment.connect(1, tz_aware=True).test.sessions
        collection = deployment.connect(0).test.sessions
        collection.create_index("time", expireAfterSeconds=TTL_S)
        collection.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        time.sleep(2)

        router.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        if not IS_CONTROL:
            clocks.set_shifts(
                all_clocks_s=-PAUSE_S, wall_clock_s=PAUSE_S if "--stepped" in sys.argv else 0
            )
        router.process.send_signal(signal.SIGCONT)

        def renew_documents():
            try:
                return (
                    collection.update_many({}, [{"$set": {"time": "$$NOW"}}]).matched_count
                    == DOCUMENT_COUNT
                )
            except PyMongoError as error:
                print(f"the renewal failed: {error}")

        wait_until(renew_documents, "the renewal")
        renewal_time = time.monotonic()
        if document := observed.find_one():
            print(
                "$$NOW is off by "
                f"{(document['time'] - datetime.datetime.now(datetime.UTC)).total_seconds():.1f} "
                "s"
            )
        time.sleep(1)
        count = observed.count_documents({})
        age_s = time.monotonic() - renewal_time
        if count != DOCUMENT_COUNT and age_s < TTL_S - 2:
            return (
                f"{count} of {DOCUMENT_COUNT} documents remain {age_s:.1f} s after their renewal, "
                f"under a TTL of {TTL_S} s"
            )


run_case(case)
