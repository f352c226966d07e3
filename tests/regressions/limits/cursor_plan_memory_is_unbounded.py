"""Open cursors hold far more than max_cursor_bytes, because their pipeline, projection and `let`
are not counted.

The router has max_cursor_bytes=64MiB. One client opens 300 change streams whose `$match` has a
`$in` of 5 MB, as an application does that watches a list of parcels and never closes its streams.
The same is then tried with `find` and such a projection.
Expected (L9): error 146, or the closing of older cursors, and a router of a few hundred MiB.
Got: all 300 stay open and the router exceeds 1 GiB, where it is killed. With the defaults, 10,000
cursors hold up to 160 GB.
--control puts the list into the filter of `find`, which is counted.
"""

import bson
from bson.raw_bson import RawBSONDocument
from harness import IS_CONTROL, Cluster, run_case
from node_monitor import MEBIBYTE, MemoryMonitor
from pymongo.errors import ConnectionFailure, OperationFailure

KEYS = [f"{index:0100}" for index in range(50_000)]


def encode_document(document):
    return RawBSONDocument(bson.encode(document))


def is_router_killed(command):
    with Cluster(shard_count=1, router_count=1, max_cursor_bytes="64MiB") as cluster:
        client = cluster.connect(retryReads=False)
        client.freight.shipments.insert_many([{"_id": index} for index in range(10)])
        monitor = MemoryMonitor([cluster.get_node("router-0")], 1024 * MEBIBYTE)
        session = client.start_session()
        cursor_count = 0
        try:
            while cursor_count < 300:
                client.freight.command(command, session=session)
                cursor_count += 1
        except (ConnectionFailure, OperationFailure) as error:
            print(str(error)[:100])
        print(f"{next(iter(command))}: cursor_count={cursor_count} {monitor.format_peaks(0)}")
        return bool(monitor.killed_names)


def run_cursors():
    match = encode_document({"$match": {"documentKey._id": {"$in": KEYS}}})
    commands = {
        "change stream": {
            "aggregate": "shipments",
            "pipeline": [{"$changeStream": {}}, match],
            "cursor": {},
        },
        "projection": {
            "find": "shipments",
            "batchSize": 1,
            "projection": encode_document({"is_listed": {"$in": ["$_id", KEYS]}}),
        },
    }
    if IS_CONTROL:
        commands = {
            "filter": {
                "find": "shipments",
                "batchSize": 1,
                "filter": encode_document({"_id": {"$nin": KEYS}}),
            }
        }
    names = [name for name, command in commands.items() if is_router_killed(command)]
    return f"the router exceeded 1 GiB with max_cursor_bytes=64MiB: {names}" if names else None


run_case(run_cursors)
