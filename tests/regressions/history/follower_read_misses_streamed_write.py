"""In a causally consistent session, a follower read returns an older version than the session's
change stream has shown.

Steps: a session watches a collection on three shards with fullDocument="updateLookup". Another
client updates a document on shard0 and one on shard1, and inserts two on shard2. One follower of
shard2 is paused for about 100 ms around the last insert, far less than max_follower_lag_ms. The
session receives the four events, and then reads the last document with read preference `secondary`.

Expected: the document is found, because the operationTime of getMore is not below its events'
clusterTime.
Got: the operationTime is below it (also without any pause), and the document is absent.
--control watches without updateLookup.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo import ReadPreference

ROUND_COUNT = 40


def check_reads():
    with Cluster(
        shard_count=3, router_count=1, balancer_enabled="false", balancer_primary_interval_ms=0
    ) as cluster:
        writer, reader = cluster.connect(), cluster.connect()
        shipments = writer.tracking.shipments
        writer.admin.command("shardCollection", "tracking.shipments", key={"_id": 1})
        writer.admin.command("split", "tracking.shipments", middles=[{"_id": -1}, {"_id": 0}])
        for shard_index in range(3):
            writer.admin.command(
                "moveChunk",
                "tracking.shipments",
                find={"_id": shard_index - 2},
                to=f"shard{shard_index}",
            )
        shipments.insert_many([{"_id": -2}, {"_id": -1}])
        follower = cluster.wait_for_members("shard2")[1]
        secondary_shipments = reader.tracking.get_collection(
            "shipments", read_preference=ReadPreference.SECONDARY
        )
        miss_count = early_time_count = 0
        with reader.start_session(causal_consistency=True) as session:
            with reader.tracking.shipments.watch(
                full_document=None if IS_CONTROL else "updateLookup", session=session
            ) as stream:
                for index in range(ROUND_COUNT):
                    for key in (-2, -1):
                        shipments.update_one({"_id": key}, {"$inc": {"count": 1}})
                    shipments.insert_one({"_id": 2 * index})
                    time.sleep(0.15)
                    cluster.send_signal(follower, signal.SIGSTOP)
                    resumption = threading.Timer(
                        0.02, cluster.send_signal, (follower, signal.SIGCONT)
                    )
                    try:
                        shipments.insert_one({"_id": 2 * index + 1})
                        event = [next(stream) for _ in range(4)][-1]
                    finally:
                        resumption.start()
                    assert event["fullDocument"] == {"_id": 2 * index + 1}
                    early_time_count += session.operation_time < event["clusterTime"]
                    miss_count += (
                        secondary_shipments.find_one(event["documentKey"], session=session) is None
                    )
                    resumption.join()
        print(
            f"the session's operationTime preceded the event in {early_time_count} of "
            f"{ROUND_COUNT} rounds"
        )
        return (
            (
                f"{miss_count} of {ROUND_COUNT} follower reads missed a document that the session "
                "had received"
            )
            if miss_count
            else None
        )


run_case(check_reads)
