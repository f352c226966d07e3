"""In a config outage every login takes 1 s, so a known user with a shorter timeout can never
connect.

Expected (A5, T2): known users work in a config outage, and a router with a map keeps serving.
Got: each saslStart waits 1 s for a refresh, however long the service has been down. With
timeoutMS=800 every operation on a new
connection fails. A connection that logged in before the outage works, with the same timeout.
--control omits the outage.
"""

import time

from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from secure_cluster import SecureCluster

ATTEMPT_COUNT = 6


def check_logins():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        cluster.create_user("app", ("readWrite", "freight"))
        cluster.log_in("app").freight.shipments.insert_one({})
        old_client = cluster.log_in("app", timeoutMS=800)
        old_client.freight.shipments.insert_one({})
        if not IS_CONTROL:
            for member in cluster.wait_for_members("config"):
                cluster.kill_node(member)
            time.sleep(3)
        new_client = cluster.log_in("app", timeoutMS=800)
        failure_count = 0
        for _ in range(ATTEMPT_COUNT):
            old_client.freight.shipments.insert_one({})
            try:
                new_client.freight.shipments.insert_one({})
            except PyMongoError as error:
                assert error.timeout, error
                failure_count += 1
        return (
            f"all {ATTEMPT_COUNT} inserts of a new client timed out in its login"
            if failure_count == ATTEMPT_COUNT
            else None
        )


run_case(check_logins)
