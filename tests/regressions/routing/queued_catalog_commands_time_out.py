"""Without any fault, catalog commands that queue behind others fail with 262 after
request_timeout_ms, although the queue advances several times a second (T7, E4).

40 clients each move one range off shard0. Each move takes about 0.5 s. Another client repeats a
createIndexes of an existing index in another collection, as starting applications do.
`--control` omits that client.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Cluster, run_case

RANGE_COUNT = 40
DOCUMENTS_PER_RANGE = 40


def check_moves():
    settings = {"balancer_enabled": "false", "migration_bytes_per_second": "1MiB"}
    with Cluster(shard_count=2, router_count=1, **settings) as cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "tracking", primaryShard="shard0")
        client.admin.command("shardCollection", "tracking.parcels", key={"hub": 1})
        middles = [{"hub": hub} for hub in range(RANGE_COUNT + 1)]
        client.admin.command("split", "tracking.parcels", middles=middles)
        client.tracking.parcels.insert_many(
            {"hub": hub, "label": bytes(10_000)}
            for hub in range(RANGE_COUNT)
            for _ in range(DOCUMENTS_PER_RANGE)
        )

        def move_range(hub):
            return client.admin.command(
                "moveRange", "tracking.parcels", min={"hub": hub}, toShard="shard1", check=False
            )

        start_time = time.monotonic()
        with ThreadPoolExecutor(RANGE_COUNT) as pool:
            moves = [pool.submit(move_range, hub) for hub in range(RANGE_COUNT)]
            while wait(moves, timeout=0.2).not_done:
                if not IS_CONTROL:
                    client.tracking.couriers.create_index("name")
        replies = [move.result() for move in moves]
        print(f"{time.monotonic() - start_time:.1f} s")
        errors = collections.Counter(
            (reply["code"], reply["errmsg"]) for reply in replies if not reply["ok"]
        )
        return f"of {RANGE_COUNT} moves, these failed: {dict(errors)}" if errors else None


run_case(check_moves)
