"""A scan, or a write without the shard key, fails with code 262 while unrelated ranges move.

Usage: scan_times_out_despite_progress.py [aggregate|find|keyless|one_shard] [--control]

Expected (T7, T10): the command completes, as it does without moves.
Got: code 262 after request_timeout_ms, although the shards kept answering.
keyless and one_shard, whose keys all have one owner, fail if a move falls into each search. A scan
fails only if one falls into each round, which takes about 50 moves/s.
--control moves no range.
"""

import itertools
import os
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

KIND = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "aggregate")
IS_WRITE = KIND in ("keyless", "one_shard")
SHARD_COUNT = 5
DOCUMENTS_PER_SHARD = int(os.environ.get("DOCUMENTS_PER_SHARD", "400" if IS_WRITE else "3000"))
MOVE_INTERVAL_S = float(os.environ.get("MOVE_INTERVAL_S", "1" if IS_WRITE else "0.001"))
# About 5 ms for each document. It matches only the document with version 1.
SLOW_FILTER = {
    "$expr": {
        "$gt": [
            {
                "$reduce": {
                    "input": {"$range": [0, {"$add": [40000, "$version"]}]},
                    "initialValue": 0,
                    "in": {"$add": ["$$value", 1]},
                }
            },
            40000,
        ]
    }
}


def case():
    with Cluster(shard_count=SHARD_COUNT, router_count=2, balancer_enabled="false") as cluster:
        client, other_client = (
            cluster.connect(retryReads=False, retryWrites=False),
            cluster.connect(1),
        )
        shards = [shard["_id"] for shard in client.admin.command("listShards")["shards"]]
        client.admin.command("shardCollection", "tracking.parcels", key={"_id": 1})
        client.admin.command(
            "split",
            "tracking.parcels",
            middles=[{"_id": index * DOCUMENTS_PER_SHARD} for index in range(SHARD_COUNT + 2)],
        )
        for index, shard in enumerate(shards):
            client.admin.command(
                "moveRange",
                "tracking.parcels",
                min={"_id": index * DOCUMENTS_PER_SHARD},
                toShard=shard,
            )
        document_count = SHARD_COUNT * DOCUMENTS_PER_SHARD
        parcels = client.tracking.parcels
        parcels.insert_many(
            [
                {"_id": index, "version": int(index == document_count - 1)}
                for index in range(document_count)
            ],
            ordered=False,
        )
        stop_event, move_times = threading.Event(), []

        def move_empty_range(position):
            deadline = time.monotonic() + 40
            for shard in itertools.cycle(shards[1 + 2 * position : 3 + 2 * position]):
                if stop_event.wait(MOVE_INTERVAL_S) or time.monotonic() > deadline:
                    return
                other_client.admin.command(
                    "moveRange",
                    "tracking.parcels",
                    min={"_id": document_count + position * DOCUMENTS_PER_SHARD},
                    toShard=shard,
                )
                move_times.append(time.monotonic())

        threads = [
            threading.Thread(target=move_empty_range, args=(position,))
            for position in range(0 if IS_CONTROL else 2)
        ]
        for thread in threads:
            thread.start()
        start_time = time.monotonic()
        try:
            if KIND == "aggregate":
                assert parcels.count_documents(SLOW_FILTER) == 1
            elif KIND == "find":
                assert len(list(parcels.find(SLOW_FILTER))) == 1
            elif KIND == "one_shard":
                keys = {"$gte": document_count - DOCUMENTS_PER_SHARD, "$lt": document_count}
                query = {"_id": keys, **SLOW_FILTER}
                assert parcels.update_one(query, {"$set": {"state": "claimed"}}).modified_count == 1
            else:
                assert parcels.find_one_and_update(SLOW_FILTER, {"$set": {"state": "claimed"}})
        except OperationFailure as error:
            if error.code != 262:
                raise
            return (
                f"{KIND}: code 262 after {time.monotonic() - start_time:.1f} s and "
                f"{len(move_times)} moves: {error.details['errmsg']}"
            )
        finally:
            print(f"duration={time.monotonic() - start_time:.1f} s, moves={len(move_times)}")
            stop_event.set()
            for thread in threads:
                thread.join()


run_case(case)
