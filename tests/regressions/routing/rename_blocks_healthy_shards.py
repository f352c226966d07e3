"""A shard that dies during a rename blocks the collection on the other shards.

The rename's target is on shard2, which is paused, so the rename has started but waits. Then shard1,
which owns half of the source, is killed, and shard2 resumes.

Expected: the source's half on shard0 serves under its old name. Once shard1 is back, the rename
completes with every write, also after a failover of the config service.
Got: both names failed with code 262 until shard1 returned.
--control does not kill shard1.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none


def case():
    with Deployment(3, 2, request_timeout_ms=4000, balancer_enabled=False) as deployment:
        client, other_client = deployment.connect(0), deployment.connect(1)
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.admin.command("enableSharding", "live", primaryShard="shard2")
        client.admin.command("shardCollection", "test.staging", key={"_id": 1})
        client.admin.command("moveRange", "test.staging", min={"_id": 50}, toShard="shard1")
        client.test.staging.insert_many({"_id": key, "n": 0} for key in range(100))
        client.live.parcels.insert_one({"_id": "replaced"})
        other_client.test.staging.find_one()
        stream = client.watch([{"$match": {"operationType": {"$in": ["update", "rename"]}}}])
        for member in deployment.sets["shard2"]:
            member.process.send_signal(signal.SIGSTOP)
        ThreadPoolExecutor().submit(
            client.admin.command,
            "renameCollection",
            "test.staging",
            to="live.parcels",
            dropTarget=True,
        )
        time.sleep(1)
        for member in [] if IS_CONTROL else deployment.sets["shard1"]:
            member.stop()
        for member in deployment.sets["shard2"]:
            member.process.send_signal(signal.SIGCONT)
        update_count = 0
        for _ in range(0 if IS_CONTROL else 2):
            time.sleep(4)
            for source in (client.test.staging, other_client.test.staging):
                if not call_or_none(
                    "update", lambda: source.update_one({"_id": 1}, {"$inc": {"n": 1}})
                ) or not call_or_none("scan", lambda: list(source.find({"_id": {"$lt": 2}}))):
                    return "the healthy shard does not serve the collection"
                update_count += 1
            if update_count == 2:
                primary = deployment.wait_for_members("config")[0]
                primary.stop()
                primary.start()
        for member in [] if IS_CONTROL else deployment.sets["shard1"]:
            member.start()
        wait_until(lambda: not client.test.list_collection_names(), "the rename")
        documents = list(other_client.live.parcels.find())
        if len(documents) != 100 or sum(document["n"] for document in documents) != update_count:
            return f"the renamed collection has {documents}"
        events = [next(stream) for _ in range(update_count + 1)]
        found = [(event["operationType"], event["ns"]["coll"]) for event in events]
        if found != [("update", "staging")] * update_count + [("rename", "staging")]:
            return f"the change stream has {found}"
    return None


run_case(case)
