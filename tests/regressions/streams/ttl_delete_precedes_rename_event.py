"""S2, S3, S5: documents expire while a rename waits for a second shard, which is paused for 4 s.

Expected: each delete event has the name that the collection had at its position: the old one before
the rename event, the new one after it. Replaying the events then gives the final documents.
Got: the deletes come before the rename event but carry the new name. A stream of the old name never
sees them, one that continues under the new name after the rename does not either, and a replay
keeps the expired documents for good.
--control: the documents expire after the rename.
"""

import datetime
import signal
import threading
import time

from archive_support import drain_stream
from harness import IS_CONTROL, Cluster, run_case, wait_until


def case():
    with Cluster(shard_count=2, router_count=1, ttl_interval_ms=500) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "test.old", key={"_id": "hashed"})
        client.test.old.create_index("expiry", expireAfterSeconds=0)
        members = cluster.wait_for_members("shard1")
        stream = client.test.watch()
        expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(
            seconds=8 if IS_CONTROL else 2
        )
        client.test.old.insert_many({"_id": index, "expiry": expiry} for index in range(100))

        for member in members:
            cluster.send_signal(member, signal.SIGSTOP)
        timer = threading.Timer(
            4, lambda: [cluster.send_signal(member, signal.SIGCONT) for member in members]
        )
        timer.start()
        client.admin.command("renameCollection", "test.old", to="test.new")
        timer.join()
        wait_until(lambda: client.test.new.count_documents({}) == 0, "the documents to expire")
        time.sleep(1)

        collections, runs = {}, []
        for event in drain_stream(stream):
            kind, name = event["operationType"], event["ns"]["coll"]
            if kind == "insert":
                collections.setdefault(name, set()).add(event["documentKey"]["_id"])
            elif kind == "delete":
                collections.get(name, set()).discard(event["documentKey"]["_id"])
            elif kind == "rename":
                collections[event["to"]["coll"]] = collections.pop(name)
            if not runs or runs[-1][:2] != [kind, name]:
                runs.append([kind, name, 0])
            runs[-1][2] += 1
        print("events:", runs)
        if collections["new"]:
            return (
                "the collection is empty, but the replay of its events has "
                f"{len(collections['new'])} documents: {runs}"
            )


run_case(case)
