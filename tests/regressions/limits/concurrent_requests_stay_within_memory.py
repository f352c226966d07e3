"""D12, L12: 500 concurrent requests of any kind keep every node within its documented memory.

Arguments: a group of KINDS, then optionally `transaction`, and the names of single kinds. Each
request has its own connection and runs once. It may be refused or time out, but one more after
them must succeed. A node is killed at three times its bound. --control sends 4 at once.

Transactions that fill their limit also hold the documents that they replace, for which the bound
has no room. That much is allowed in addition, except with --strict.
"""

import collections
import selectors
import socket
import sys
import time
import uuid

import bson
from deployment import Deployment
from harness import IS_CONTROL, run_case
from node_monitor import MEBIBYTE, MemoryMonitor, encode_message

REQUEST_COUNT = 4 if IS_CONTROL else 500
MAX_TIME_MS = 4000
CACHE_MEBIBYTES, ROUTER_LIMIT_MEBIBYTES = 64, 64
ROUTER_LIMITS = ["max_running_query_bytes", "max_cursor_bytes", "max_client_buffer_bytes"]
# Of docs/storage.md and docs/limits.md.
MEMBER_BOUND_MEBIBYTES = max(CACHE_MEBIBYTES, 256) + CACHE_MEBIBYTES // 4 + 32 + 18
ROUTER_BOUND_MEBIBYTES = 2 * len(ROUTER_LIMITS) * ROUTER_LIMIT_MEBIBYTES + 128
REPLACED_DOCUMENT_MEBIBYTES = 96
# The count and the size of each collection's documents.
COLLECTIONS = {
    "small": (40_000, 150),
    "medium": (16_000, 20_000),
    "big": (1000, 400_000),
    "large": (24, 4_000_000),
}
# By collection: a time before its last documents.
START_TIMES = {}
SEED_TEXT = {"$substrBytes": ["$text", 0, 20_000]}
BUILT_TEXT = {"$concat": [SEED_TEXT] * 200}


def list_keys(name, number, key_count):
    return [(number * key_count + offset) % COLLECTIONS[name][0] for offset in range(key_count)]


def select_keys(name, number, key_count):
    return {"_id": {"$in": list_keys(name, number, key_count)}}


def make_aggregate(name, *stages):
    return {"aggregate": name, "pipeline": stages, "cursor": {}}


def make_stream(name, *stages):
    return make_aggregate(
        name, {"$changeStream": {"startAtOperationTime": START_TIMES.get(name)}}, *stages
    )


def make_bulk_update(name, number):
    updates = [{"q": {"_id": key}, "u": {"$inc": {"n": 1}}} for key in list_keys(name, number, 32)]
    return {"update": name, "updates": updates}


def make_update(name, query, update, **options):
    return {"update": name, "updates": [{"q": query, "u": update, **options}]}


def make_lookup(name):
    return {"$lookup": {"from": name, "localField": "group", "foreignField": "group", "as": "all"}}


# By group and name: returns the command of one request from its number.
KINDS = {
    "gets": {
        "large_document": lambda number: {"find": "large", "filter": {"_id": number % 24}},
        "medium_keys": lambda number: {
            "find": "medium",
            "filter": select_keys("medium", number, 100),
        },
        "big_keys": lambda number: {"find": "big", "filter": select_keys("big", number, 32)},
        "projection": lambda number: {
            "find": "medium",
            "filter": {"_id": number},
            "projection": {"built": BUILT_TEXT},
        },
    },
    "scans": {
        "scan": lambda number: {"find": "medium", "batchSize": 500},
        "index_scan": lambda number: {"find": "big", "filter": {"group": number % 10}},
        "large_scan": lambda number: {"find": "large", "batchSize": 1},
        "sort": lambda number: {"find": "small", "sort": {"text": 1}, "batchSize": 1},
    },
    "stages": {
        "group": lambda number: make_aggregate(
            "small", {"$group": {"_id": "$text"}}, {"$count": "count"}
        ),
        "distinct": lambda number: {"distinct": "small", "key": "text"},
        "lookup": lambda number: make_aggregate(
            "small",
            {"$match": {"_id": number}},
            make_lookup("medium"),
            {"$project": {"all._id": 1}},
        ),
        "unwind": lambda number: make_aggregate(
            "medium",
            {"$match": {"_id": number}},
            {"$set": {"copy": {"$range": [0, 200]}}},
            {"$unwind": "$copy"},
        ),
    },
    "streams": {
        "stream": lambda number: make_stream("medium"),
        "filtered_stream": lambda number: make_stream(
            "medium", {"$match": {"documentKey._id": number}}
        ),
    },
    "updates": {
        "medium_updates": lambda number: make_bulk_update("medium", number),
        "big_updates": lambda number: make_bulk_update("big", number),
        "update_many": lambda number: make_update(
            "big", {"group": number % 100}, {"$inc": {"n": 1}}, multi=True
        ),
        "large_update": lambda number: make_update(
            "large", {"_id": number % 24}, {"$inc": {"n": 1}}
        ),
    },
    "effects": {
        "find_and_modify": lambda number: {
            "findAndModify": "medium",
            "query": {"_id": number},
            "update": {"$inc": {"n": 1}},
            "fields": {"built": BUILT_TEXT},
        },
        "growing_update": lambda number: make_update(
            "medium", {"_id": 1000 + number}, [{"$set": {"built": BUILT_TEXT}}]
        ),
        "insert": lambda number: {"insert": "new", "documents": [{"text": "x" * 2000}] * 50},
        "large_insert": lambda number: {"insert": "new", "documents": [{"text": "x" * 1_000_000}]},
        "delete_many": lambda number: {
            "delete": "big",
            "deletes": [{"q": {"group": number % 100}, "limit": 0}],
        },
    },
}


def load_collection(database, name):
    count, size = COLLECTIONS[name]
    database[name].create_index("group")
    batch_size = max(1, 4_000_000 // size)
    for start in range(0, count, batch_size):
        if start + 2 * batch_size <= count or start == 0:
            START_TIMES[name] = database.command("find", name, limit=1)["operationTime"]
        database[name].insert_many(
            {"_id": key, "group": key % 100, "text": f"{key}".ljust(size, "x")}
            for key in range(start, min(start + batch_size, count))
        )


def encode_command(command, is_in_transaction):
    command = {**command, "lsid": {"id": bson.Binary(uuid.uuid4().bytes, 4)}}
    command.setdefault("maxTimeMS", MAX_TIME_MS)
    if is_in_transaction:
        command.update(txnNumber=bson.Int64(1), startTransaction=True, autocommit=False)
    return encode_message({**command, "$db": "app"})


def get_outcome(reply_prefix, reply_bytes):
    """Returns 0 for a success, and otherwise the code. A long reply has results."""
    if reply_bytes > len(reply_prefix):
        return 0
    reply = bson.decode(reply_prefix[21:])
    return reply.get("code") or next((error["code"] for error in reply.get("writeErrors", [])), 0)


def send_messages(port, messages):
    """Returns the number of replies by outcome. It reads all of them as fast as they arrive."""
    outcomes, selector = collections.Counter(), selectors.DefaultSelector()
    connections = [socket.create_connection(("127.0.0.1", port)) for _ in messages]
    for connection, message in zip(connections, messages, strict=True):
        connection.sendall(message)
        selector.register(connection, selectors.EVENT_READ, {"prefix": b"", "byte_count": 0})
    buffer = bytearray(MEBIBYTE)
    while selector.get_map():
        events = selector.select(timeout=60)
        assert events, f"{len(selector.get_map())} requests have no reply"
        for key, _ in events:
            try:
                byte_count = key.fileobj.recv_into(buffer)
            except ConnectionError:
                byte_count = 0
            state = key.data
            state["prefix"] += buffer[: min(byte_count, 65_536 - len(state["prefix"]))]
            state["byte_count"] += byte_count
            if byte_count == 0:
                outcomes["closed"] += 1
            elif state["byte_count"] == int.from_bytes(state["prefix"][:4], "little"):
                outcomes[get_outcome(state["prefix"], state["byte_count"])] += 1
            else:
                continue
            selector.unregister(key.fileobj)
            key.fileobj.close()
    return outcomes


def take_peak_mebibytes(node):
    """Returns the peak resident memory since the last call."""
    with open(f"/proc/{node.process.pid}/status") as status:
        peak = next(int(line.split()[1]) >> 10 for line in status if line.startswith("VmHWM"))
    with open(f"/proc/{node.process.pid}/clear_refs", "w") as references:
        references.write("5")
    return peak


def check_memory():
    arguments = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
    kinds, is_in_transaction = KINDS[arguments[0]], "transaction" in arguments
    kinds = {name: kinds[name] for name in arguments if name in kinds} or kinds
    settings = dict.fromkeys(ROUTER_LIMITS, f"{ROUTER_LIMIT_MEBIBYTES}MiB")
    settings.update(cache_bytes=f"{CACHE_MEBIBYTES}MiB", log_window_bytes="32MiB")
    with Deployment(1, 1, **settings) as deployment:
        client, router = deployment.connect(), deployment.routers[0]
        commands = "".join(repr(make_command(0)) for make_command in kinds.values())
        for name in COLLECTIONS:
            if repr(name) in commands:
                load_collection(client.app, name)
        client.app.create_collection("new")
        member_bound = MEMBER_BOUND_MEBIBYTES
        if is_in_transaction and "--strict" not in sys.argv:
            member_bound += REPLACED_DOCUMENT_MEBIBYTES
        bounds = dict.fromkeys(deployment.sets["shard0"], member_bound)
        bounds[router] = ROUTER_BOUND_MEBIBYTES
        monitors = [
            MemoryMonitor([{"name": node.name, "pid": node.process.pid}], 3 * bound * MEBIBYTE)
            for node, bound in bounds.items()
        ]
        failures = []
        for name, make_command in kinds.items():
            messages = [
                encode_command(make_command(number), is_in_transaction)
                for number in range(REQUEST_COUNT)
            ]
            start_time = time.monotonic()
            outcomes = send_messages(router.port, messages)
            if killed := [name for monitor in monitors for name in monitor.killed_names]:
                return f"{name}: {killed} exceeded three times their bound"
            client.admin.command("killAllSessions", [])
            peaks = {node: take_peak_mebibytes(node) for node in bounds}
            print(
                f"{name}: {dict(outcomes)} in {time.monotonic() - start_time:.1f} s, "
                f"peaks in MiB: {list(peaks.values())}",
                flush=True,
            )
            failures += [
                f"{name}: {node.name} took {peak} MiB, expected at most {bounds[node]}"
                for node, peak in peaks.items()
                if peak > bounds[node]
            ]
            command = {**make_command(REQUEST_COUNT), "maxTimeMS": 60_000}
            outcomes = send_messages(router.port, [encode_command(command, is_in_transaction)])
            if list(outcomes) != [0]:
                failures.append(f"{name}: the next request ended with {list(outcomes)}")
        return "; ".join(failures)


run_case(check_memory)
