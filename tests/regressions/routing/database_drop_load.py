"""dropDatabase takes time in proportion to the square of the number of collections.

Expected: the drop of 2,000 collections takes no longer than their creation, and a retry of a write
to one of them applies nothing.
Got: it took 30 s, after a creation of 12 s; with 8,000 collections it had not returned after 220 s.
Usage: [COLLECTION_COUNT]. --control creates 20.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bson import Int64
from harness import IS_CONTROL, Cluster, run_case
from recovery_support import call_or_none

COLLECTION_COUNT = int(next((value for value in sys.argv[1:] if value.isdigit()), 2000))


def case():
    with Cluster(2, 1) as cluster:
        client = cluster.connect()
        database, session = client.depot, client.start_session()
        names = [f"scans{index}" for index in range(20 if IS_CONTROL else COLLECTION_COUNT)]
        start_time = time.monotonic()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: database[name].insert_one({}), names))
        command = {"insert": names[-1], "documents": [{"_id": 1}], "txnNumber": Int64(10**6)}
        database.command(command, session=session)
        creation_s = time.monotonic() - start_time
        with database.watch() as stream:
            database.command("dropDatabase")
            drop_s = time.monotonic() - start_time - creation_s
            print(f"the creation took {creation_s:.1f} s, and the drop {drop_s:.1f} s")
            dropped = [event["ns"]["coll"] for event in stream if event["operationType"] == "drop"]
        if sorted(dropped) != sorted(names):
            return f"a stream has {len(dropped)} drop events for {len(names)} collections"
        call_or_none("retry", lambda: database.command(command, session=session))
        if database[names[-1]].find_one():
            return "the retry was applied a second time"
        if drop_s > creation_s + 3:
            return "the drop took longer than the creation"
    return None


run_case(case)
