"""Promises L10 and L11: the work on one document is bounded, and no request stops a node.

Trigger: one insert into a collection with a case-insensitive index, of a string of 80,000 times
U+0F71 (240 KB). ICU takes quadratic time for its sort key. The control inserts as many Tibetan
letters. MongoDB 7.0.34 is as slow for that insert, but only in its thread.
"""

import threading
import time

import pymongo
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

COLLATION = {"locale": "en", "strength": 2}
EMAIL = ("\u0f40" if IS_CONTROL else "\u0f71") * 80_000
OBSERVATION_S = 40
MAX_OUTAGE_S = 10


def case():
    with Cluster(shard_count=1, router_count=2) as cluster:
        users = cluster.connect(0).application.users
        users.create_index("email", collation=COLLATION)
        users.insert_one({"email": "ann@example.com"})
        counters = [cluster.connect(index).other.counters for index in (0, 1)]
        for collection in counters:
            collection.update_one({"_id": 0}, {"$inc": {"count": 1}}, upsert=True)
        members = cluster.wait_for_members("shard0")
        start_time = time.monotonic()
        success_times = [[start_time], [start_time]]

        def run_insert():
            try:
                outcome = users.insert_one({"email": EMAIL}).acknowledged
            except PyMongoError as error:
                outcome = str(error)[:120]
            print(f"the insert ended after {time.monotonic() - start_time:.1f} s: {outcome}")

        def write_repeatedly(router_index):
            while True:
                try:
                    with pymongo.timeout(2):
                        counters[router_index].update_one({"_id": 0}, {"$inc": {"count": 1}})
                    success_times[router_index].append(time.monotonic())
                except PyMongoError:
                    pass
                time.sleep(0.1)

        threading.Thread(target=run_insert, daemon=True).start()
        for index in (0, 1):
            threading.Thread(target=write_repeatedly, args=(index,), daemon=True).start()
        time.sleep(OBSERVATION_S)
        outages = []
        for times in success_times:
            times = [*times, time.monotonic()]
            outages.append(
                round(max(end - begin for begin, end in zip(times, times[1:], strict=False)), 1)
            )
        for member in members:
            cluster.kill_node(member)
        print(f"the longest time without a write to another database, by router: {outages} s")
        if max(outages) > MAX_OUTAGE_S:
            return f"one insert stopped the writes to another database for {outages} s"
        return None


run_case(case)
