"""An updateMany that keeps applying documents fails with code 262 after request_timeout_ms while
ranges move, and stays partly applied.

A round counts as progress only if the batch of every shard succeeds, so one stale-version refusal
hides the other shards' work.
Expected: the update completes, or fails only after 10 s in which no document was updated.
Got: code 262 about 10 s after the start, although the number of updated documents rose throughout.
Drivers do not retry it.
--control moves no range.
"""

import itertools
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

SHARD_COUNT = 5
DOCUMENTS_PER_SHARD = 3000
# About 5 ms for each document, so that the update outlasts request_timeout_ms.
SLOW_FILTER = {
    "$expr": {
        "$gte": [
            {
                "$reduce": {
                    "input": {"$range": [0, {"$add": [40000, "$version"]}]},
                    "initialValue": 0,
                    "in": {"$add": ["$$value", 1]},
                }
            },
            0,
        ]
    }
}


def check_update():
    with Cluster(shard_count=SHARD_COUNT, router_count=2, balancer_enabled="false") as cluster:
        client, other_client = cluster.connect(), cluster.connect(1)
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
        client.tracking.parcels.insert_many(
            [{"_id": index, "version": 0} for index in range(document_count)], ordered=False
        )
        stop_event, samples, move_times = threading.Event(), [], []

        def move_empty_range(position):
            """Moves one range without documents between two shards, for at most 25 s. No range of
            the first shard moves.
            """
            deadline = time.monotonic() + 25
            for shard in itertools.cycle(shards[1 + 2 * position : 3 + 2 * position]):
                if stop_event.wait(0.01) or time.monotonic() > deadline:
                    return
                bound = {"_id": document_count + position * DOCUMENTS_PER_SHARD}
                other_client.admin.command(
                    "moveRange", "tracking.parcels", min=bound, toShard=shard
                )
                move_times.append(time.monotonic())

        def sample_progress():
            while not stop_event.wait(0.5) and len(samples) < 400:
                samples.append(
                    (
                        time.monotonic(),
                        other_client.tracking.parcels.count_documents({"version": 1}),
                    )
                )

        threads = [threading.Thread(target=sample_progress)]
        threads += [
            threading.Thread(target=move_empty_range, args=(position,))
            for position in range(0 if IS_CONTROL else 2)
        ]
        for thread in threads:
            thread.start()
        start_time, error_code = time.monotonic(), None
        try:
            client.tracking.parcels.update_many(SLOW_FILTER, {"$inc": {"version": 1}})
        except OperationFailure as error:
            error_code = error.code
        end_time = time.monotonic()
        stop_event.set()
        for thread in threads:
            thread.join()
        print(
            f"duration={end_time - start_time:.1f} s, moves={len(move_times)}, "
            f"updated={[count for _, count in samples][::2]}"
        )
        recent_counts = [
            count for sample_time, count in samples if end_time - 5 < sample_time < end_time
        ]
        if error_code == 262 and len(set(recent_counts)) > 1:
            return (
                f"code 262 after {end_time - start_time:.1f} s, although the updated "
                f"documents rose from {recent_counts[0]} to "
                f"{recent_counts[-1]} of {document_count} in the last 5 s"
            )
        if error_code not in (None, 262):
            raise RuntimeError(f"updateMany failed with code {error_code}")
    return None


run_case(check_update)
