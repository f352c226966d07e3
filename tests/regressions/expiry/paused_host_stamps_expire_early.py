"""Q9, R17, X3: after a pause of one host that stops its clocks, TTL deletes fresh documents.

The host runs a router and a shard's primary, and one follower is down. After a pause of 15 s, 100
documents are renewed with `$currentDate` (--now: `$$NOW`), under a TTL index of 14 s. The follower
then returns. The set has one wrong clock, and so have the router and the config members.
Expected: the documents live for 14 s after the renewal, or the renewal fails with code 262.
Got: the stamp is 15 s old, and TTL deletes all documents once the set has three clocks again.
--control lets the clocks run during the pause.
"""

import datetime
import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError
from shifted_clocks import ShiftedClocks

PAUSE_S = 15
TTL_S = 14
DOCUMENT_COUNT = 100
UPDATE = [{"$set": {"time": "$$NOW"}}] if "--now" in sys.argv else {"$currentDate": {"time": True}}
OTHER_STATEMENT = {"q": {"_id": 0}, "u": {"$currentDate": {"time": True}}, "upsert": True}


def case():
    deployment = Deployment(router_count=2, ttl_interval_ms=200, balancer_enabled=False)
    clocks = {node: ShiftedClocks(node) for node in deployment.sets["shard0"]}
    router = deployment.routers[0]
    clocks[router] = ShiftedClocks(router)
    with deployment:
        observed = deployment.connect(1, tz_aware=True).test.sessions
        collection = deployment.connect(0).test.sessions
        collection.create_index("time", expireAfterSeconds=TTL_S)
        collection.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        primary, _, stopped_follower = deployment.wait_for_members("shard0")
        stopped_follower.stop()
        time.sleep(1)

        paused_nodes = [primary, router]
        for node in paused_nodes:
            node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        for node in paused_nodes:
            clocks[node].set_shifts(all_clocks_s=0 if IS_CONTROL else -PAUSE_S)
        for node in paused_nodes:
            node.process.send_signal(signal.SIGCONT)
        # Gossip has then shown both nodes that their time is behind.
        time.sleep(0.3)

        def renew_documents():
            try:
                return collection.update_many({}, UPDATE).matched_count == DOCUMENT_COUNT
            except PyMongoError as error:
                print(f"the renewal failed: {error}")
                if not stopped_follower.is_running():
                    stopped_follower.start()

        wait_until(renew_documents, "the renewal")
        renewal_time = time.monotonic()
        if document := observed.find_one():
            error = document["time"] - datetime.datetime.now(datetime.UTC)
            print(f"the stamp is off by {error.total_seconds():.1f} s")
        if not stopped_follower.is_running():
            stopped_follower.start()
        while (age_s := time.monotonic() - renewal_time) < TTL_S - 3:
            # A write through the other router makes the primary read its peers' clocks at once.
            observed.database.command("update", "other", updates=[OTHER_STATEMENT], check=False)
            if (count := observed.count_documents({})) != DOCUMENT_COUNT:
                return (
                    f"{count} of {DOCUMENT_COUNT} documents remain {age_s:.1f} s after their "
                    f"renewal, under a TTL of {TTL_S} s"
                )
            time.sleep(0.2)


run_case(case)
