"""One renameCollection must take effect at most once.

Router 0 renames `staging` to `live` with dropTarget, and is paused for about 2 s while it waits.
The rename completes. Through router 1, a client sees that, renames `live` back to `staging`, and
inserts 100 documents into a new `live`. Router 0 resumes.

Expected: router 0 answers ok or an error, and changes nothing more; `live` keeps its 100
acknowledged documents.
Got: router 0 repeats its request, is refused as stale, and sends the rename again under the new
key_version. That drops `live`.
--control does not pause router 0.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.errors import PyMongoError


def run_renames():
    with Cluster(2, 2, balancer_enabled="false") as cluster:
        first, second = cluster.connect(0), cluster.connect(1)
        first.admin.command("enableSharding", "test", primaryShard="shard0")
        first.test.staging.insert_one({"_id": "staged"})
        # A rename starts only if the source's shard answers, and then waits for the target's.
        first.admin.command("shardCollection", "test.live", key={"_id": 1})
        first.admin.command("moveRange", "test.live", min={"_id": 0}, toShard="shard1")
        router, members = cluster.get_node("router-0"), cluster.wait_for_members("shard1")
        outcomes = []

        def rename_staging():
            try:
                first.admin.command(
                    "renameCollection", "test.staging", to="test.live", dropTarget=True
                )
                outcomes.append("ok")
            except PyMongoError as error:
                outcomes.append(repr(error))

        # The shard's pause only makes the rename last longer than the config service's wait of 1 s.
        for member in members:
            cluster.send_signal(member, signal.SIGSTOP)
        thread = threading.Thread(target=rename_staging)
        thread.start()
        time.sleep(0.4)
        if not IS_CONTROL:
            cluster.send_signal(router, signal.SIGSTOP)
        time.sleep(1.1)
        for member in members:
            cluster.send_signal(member, signal.SIGCONT)
        wait_until(lambda: second.test.list_collection_names() == ["live"], "the first rename", 8)
        second.admin.command("renameCollection", "test.live", to="test.staging")
        second.test.live.insert_many({"_id": index} for index in range(100))
        cluster.send_signal(router, signal.SIGCONT)
        thread.join(30)
        documents = list(second.test.live.find())
        if len(documents) != 100:
            return (
                f"the rename ran twice and answered {outcomes}; live holds {documents[:3]} "
                "instead of 100 acknowledged documents"
            )
    return None


run_case(run_renames)
