"""A migration must not end a cursor or an updateMany.

One config follower is cut off from the other two, while routers still reach it. Then `previous` is
renamed over the newer collection `live` with dropTarget. Afterwards, cursors and updateMany run on
`live` while its ranges are split and moved.

Expected: no error, and every updateMany changes every document.
Got: a refresh from that follower replaces the router's table with that of the dropped `live`, whose
incarnation is higher. Running cursors and updateMany commands fail with 175, the latter partly
applied, although nothing was dropped or renamed under them.
--control omits the partition. The script needs root, unshare, ip and nft.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure
from stale_config_follower import enter_network_namespace, prepare_partition


def move_ranges_under_load():
    with Cluster(2, 2, balancer_enabled="false") as cluster:
        start_partition = prepare_partition(cluster)
        operator, collection = cluster.connect(0), cluster.connect(1).test.live
        operator.admin.command("enableSharding", "test", primaryShard="shard0")
        operator.admin.command("shardCollection", "test.previous", key={"_id": 1})
        operator.test.previous.insert_many({"_id": index} for index in range(6000))
        operator.test.live.insert_one({})
        time.sleep(0.5)
        if not IS_CONTROL:
            start_partition()
        operator.admin.command("renameCollection", "test.previous", to="test.live", dropTarget=True)
        collection.find_one()
        is_stopped, failures = threading.Event(), []

        def repeat_operation(name, operation):
            while not is_stopped.is_set():
                try:
                    operation()
                except OperationFailure as error:
                    failures.append(f"{name}: {error.code}")

        operations = [("updateMany", lambda: collection.update_many({}, {"$inc": {"n": 1}}))] + [
            ("find", lambda: list(collection.find(batch_size=50)))
        ] * 2
        threads = [
            threading.Thread(target=repeat_operation, args=operation) for operation in operations
        ]
        for thread in threads:
            thread.start()
        for round_index in range(16):
            # A refusal carries at most 256 changed ranges, so the router must ask the config
            # service.
            operator.admin.command(
                "split",
                "test.live",
                middles=[{"_id": round_index * 300 + offset} for offset in range(1, 290)],
            )
            operator.admin.command(
                "moveRange", "test.live", min={"_id": 5900}, toShard=f"shard{(round_index + 1) % 2}"
            )
            time.sleep(0.5)
        is_stopped.set()
        for thread in threads:
            thread.join()
        if failures:
            return (
                f"{len(failures)} commands failed ({sorted(set(failures))}); the counters are "
                f"{collection.distinct('n')}"
            )
    return None


enter_network_namespace()
run_case(move_ranges_under_load)
