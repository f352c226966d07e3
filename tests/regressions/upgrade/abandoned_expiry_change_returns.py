"""A collMod that a config primary of commit 69cc460 left half done undoes a later one.

An upgraded primary starts to shorten a TTL index to 60 s while the shard is paused, and the client
gives up. The member of 69cc460 becomes primary and ends the operation. The client sets 7,200 s
again, which is acknowledged, and inserts documents that are one hour old. Then an upgraded member
becomes primary.

Expected: the expiry stays 7,200 s.
Got: it becomes 60 s, and the documents are deleted.
--control keeps the upgraded primary.
"""

import datetime
import os
import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case
from recovery_support import call_or_none, make_primary


def case():
    with Deployment(1, 1, ttl_interval_ms=500) as deployment:
        upgraded, previous, _ = deployment.wait_for_members("config")
        previous.stop()
        deployment.binary = os.environ["WAYBILL_PREVIOUS"]
        previous.start()
        deployment.binary = WAYBILL
        make_primary(deployment, upgraded)
        database = deployment.connect().test
        database.scans.create_index("time", name="expiry", expireAfterSeconds=7200)

        def set_expiry(seconds, **options):
            index = {"name": "expiry", "expireAfterSeconds": seconds}
            return database.command("collMod", "scans", index=index, **options)

        for member in deployment.sets["shard0"]:
            member.process.send_signal(signal.SIGSTOP)
        assert call_or_none("collMod", lambda: set_expiry(60, maxTimeMS=500)) is None
        if not IS_CONTROL:
            make_primary(deployment, previous)
        for member in deployment.sets["shard0"]:
            member.process.send_signal(signal.SIGCONT)
        set_expiry(7200)
        hour_ago = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
        database.scans.insert_many({"time": hour_ago} for _ in range(100))
        make_primary(deployment, upgraded)
        time.sleep(3)
        seconds = database.scans.index_information()["expiry"]["expireAfterSeconds"]
        count = database.scans.count_documents({})
        if (seconds, count) != (7200, 100):
            return f"expireAfterSeconds is {seconds}, and {count} of 100 documents remain"
    return None


run_case(case)
