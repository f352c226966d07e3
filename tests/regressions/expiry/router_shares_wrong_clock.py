"""Q9, R17, X3: one host, whose wall clock is two days behind, runs a router and one config member.

Expected: `$$NOW` is right or the write is refused, and a TTL index of one day deletes nothing.
Got: the router counts its host's clock twice, verifies the wrong time, and TTL deletes everything.
--control gives the wrong clock to the router only.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from shifted_clocks import ShiftedClocks

DAY_S = 86400
DOCUMENT_COUNT = 100


def case():
    with Deployment(router_count=2, ttl_interval_ms=200) as deployment:
        observed = deployment.connect(1, tz_aware=True).test.sessions
        observed.create_index("time", expireAfterSeconds=DAY_S)
        observed.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        _, config_follower, _ = deployment.wait_for_members("config")
        for node in [deployment.routers[0]] + ([] if IS_CONTROL else [config_follower]):
            node.stop()
            ShiftedClocks(node).set_shifts(wall_clock_s=-2 * DAY_S)
            node.start()
        deployment.wait_for_members("config")
        # Longer than two rounds of clock readings.
        time.sleep(12)
        collection = deployment.connect(0, tz_aware=True).test.sessions
        try:
            result = collection.update_many({}, [{"$set": {"time": "$$NOW"}}])
        except PyMongoError as error:
            print(f"the write was refused: {error}")
            return None
        print(f"matched_count={result.matched_count}")
        time.sleep(1.5)
        if (count := observed.count_documents({})) != DOCUMENT_COUNT:
            return (
                f"{count} of {DOCUMENT_COUNT} documents remain after 1.5 s, under a TTL of one day"
            )


run_case(case)
