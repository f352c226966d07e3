"""Q9, X3: a router confirms its host's wrong clock, and TTL deletes fresh documents.

Three hosts each run a router and a member of each set. Host 0 is two days behind. The cluster is
restarted: host 0 first, host 1 after 2 s, and host 2 only after 100 documents have been renewed
with `$currentDate` through host 0, whose member is the primary. The TTL is one day.
Expected: the documents stay, or the renewal fails with code 262. Got: TTL deletes all of them.
--control starts host 1 before host 0.
"""

import datetime
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from shifted_clocks import ShiftedClocks

DAY_S = 86400
DOCUMENT_COUNT = 100


def case():
    deployment = Deployment(router_count=3, ttl_interval_ms=200, balancer_enabled=False)
    hosts = list(zip(deployment.routers, *deployment.sets.values(), strict=True))
    clocks = [ShiftedClocks(node) for node in hosts[0]]

    def start_host(index):
        for node in hosts[index]:
            node.start()
        time.sleep(2)

    def has_primary_on_first_host():
        if deployment.get_status().get("shard0-0", {}).get("state") == "primary":
            return True
        deployment.run("step-down", "shard0", check=False)

    with deployment:
        sessions = deployment.connect(1).test.sessions
        sessions.create_index("time", expireAfterSeconds=DAY_S)
        now = datetime.datetime.now(datetime.UTC)
        sessions.insert_many({"_id": key, "time": now} for key in range(DOCUMENT_COUNT))
        for node in deployment.nodes.values():
            node.stop()
        for clock in clocks:
            clock.set_shifts(wall_clock_s=-2 * DAY_S)
        for index in [1, 0] if IS_CONTROL else [0, 1]:
            start_host(index)
        wait_until(has_primary_on_first_host, "shard0-0 to become primary")

        statement = {"q": {}, "u": {"$currentDate": {"time": True}}, "multi": True}
        reply = deployment.connect(0).test.command(
            "update", "sessions", updates=[statement], maxTimeMS=2000, check=False
        )
        print(f"the renewal answered n={reply.get('n')} code={reply.get('code')}")
        start_host(2)
        time.sleep(2)
        count = deployment.connect(2).test.sessions.count_documents({})
        if count != DOCUMENT_COUNT:
            return f"{count} of {DOCUMENT_COUNT} documents remain 4 s after their renewal"


run_case(case)
