"""One dropDatabase must not drop a collection that entered the database after the drop had taken
effect.

Router 0 drops the database `live`, and is paused for about 2 s while it waits. Through router 1, a
client sees that the database is gone, inserts into `live.fresh`, and then renames
`standby.shipments` (100 documents) to `live.shipments`. Router 0 resumes.

Expected: both collections remain.
Got: router 0 repeats its request. It spares `live.fresh`, and drops `live.shipments`, whose
incarnation is older than the command.
--control does not pause router 0.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until


def drop_database():
    with Cluster(1, 2, balancer_enabled="false") as cluster:
        first, second = cluster.connect(0), cluster.connect(1)
        first.live.obsolete.insert_one({})
        first.standby.shipments.insert_many({"_id": index} for index in range(100))
        router, members = cluster.get_node("router-0"), cluster.wait_for_members("shard0")
        # The shard's pause only makes the drop last longer than the config service's wait of 1 s.
        for member in members:
            cluster.send_signal(member, signal.SIGSTOP)
        thread = threading.Thread(target=first.drop_database, args=("live",))
        thread.start()
        time.sleep(0.4)
        if not IS_CONTROL:
            cluster.send_signal(router, signal.SIGSTOP)
        time.sleep(1.1)
        for member in members:
            cluster.send_signal(member, signal.SIGCONT)
        wait_until(lambda: not second.live.list_collection_names(), "the drop", 8)
        time.sleep(0.3)
        second.live.fresh.insert_one({})
        second.admin.command("renameCollection", "standby.shipments", to="live.shipments")
        cluster.send_signal(router, signal.SIGCONT)
        thread.join(30)
        if second.live.shipments.count_documents({}) != 100:
            return (
                "the 100 renamed documents are gone; live has "
                f"{second.live.list_collection_names()}, standby has "
                f"{second.standby.list_collection_names()}"
            )
    return None


run_case(drop_database)
