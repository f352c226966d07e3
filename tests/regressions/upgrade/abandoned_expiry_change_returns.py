"""A collMod that a config primary of commit 69cc460 left half done undoes a later one.

A primary of cb28899 starts to shorten a TTL index to 60 s while the shard is paused, and the client
gives up. The member of 69cc460 becomes primary and ends the operation. The client sets 7,200 s
again, which is acknowledged. This release starts, and gets documents that are one hour old.

Expected: the expiry stays 7,200 s.
Got: it becomes 60 s, and the documents are deleted.
--control keeps the primary of cb28899.
"""

import datetime
import signal
import time

from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, make_primary
from saved_state import SavedDeployment, get_release_binary


def create_state(deployment):
    previous, *others = deployment.wait_for_members("config")
    deployment.binary = get_release_binary("cb28899")
    for node in deployment.nodes.values():
        if node is not previous:
            node.stop()
            node.start()
    upgraded = others[0]
    make_primary(deployment, upgraded)
    deployment.wait_for_members("shard0")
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
    # No upgraded member may become primary before the state is saved.
    for member in others:
        member.stop()


def case():
    name = "abandoned_expiry_change" + ".control" * IS_CONTROL
    with SavedDeployment(name, "69cc460", create_state, ttl_interval_ms=500) as deployment:
        deployment.start_nodes()
        database = deployment.connect().test
        hour_ago = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
        database.scans.insert_many({"time": hour_ago} for _ in range(100))
        time.sleep(3)
        seconds = database.scans.index_information()["expiry"]["expireAfterSeconds"]
        count = database.scans.count_documents({})
        if (seconds, count) != (7200, 100):
            return f"expireAfterSeconds is {seconds}, and {count} of 100 documents remain"
    return None


run_case(case)
