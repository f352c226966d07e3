"""Load and checker: the retry of a large write command, after range changes and failovers, must get
the first reply and change nothing.

Usage: retry_reply_fuzz.py SEED SECONDS
"""

import collections
import random
import sys
import time
import uuid

from bson import Binary, Int64, MinKey, Timestamp
from harness import Cluster, run_case
from pymongo.errors import OperationFailure

generator = random.Random(int(sys.argv[1]))
SHARD_KEYS = [
    {"k": 1},
    {"k": "hashed"},
    {"k": 1, "_id": 1},
    {"_id": 1},
    {"_id": "hashed"},
    {"s": 1},
    {"t": 1},
]
KEY_COUNT = 3000


def make_key(index):
    return {"_id": index, "k": index // 2, "s": "p" * 70 + f"{index:05}", "t": index}


def make_filter():
    key = make_key(index := generator.randrange(KEY_COUNT))
    return generator.choice(
        [key] * 12
        + [
            {"k": key["k"]},
            {"s": key["s"]},
            {"_id": index},
            {"k": {"$gte": key["k"], "$lt": key["k"] + 9}},
            {"k": {"$in": []}},
        ]
    )


def make_command():
    count, kind = (
        generator.choice([1, 1, 3, 40, 1300]),
        generator.choice(["insert", "update", "update", "delete", "findAndModify"]),
    )
    command = {kind: "shipments"}
    if kind == "findAndModify":
        action = generator.choice(
            [
                {"remove": True},
                {"update": {"$inc": {"n": 1}}, "new": True, "upsert": generator.random() < 0.4},
            ]
        )
        return {
            **command,
            "query": make_filter(),
            "sort": generator.choice([{}, {"n": -1}]),
            **action,
        }
    if kind == "insert":
        command["documents"] = [
            generator.choice(
                [
                    make_key(generator.randrange(KEY_COUNT)),
                    {"k": generator.randrange(KEY_COUNT), "t": Timestamp(0, 0)},
                ]
            )
            for _ in range(count)
        ]
    elif kind == "update":
        updates = [{"$inc": {"n": 1}}] * 8 + [
            {"$set": {"z": 1}},
            {"$inc": {"s": 1}},
            {"$set": {"k": 7}},
        ]
        command["updates"] = [
            {"q": make_filter(), "u": generator.choice(updates), "upsert": generator.random() < 0.3}
            for _ in range(count)
        ]
    else:
        command["deletes"] = [{"q": make_filter(), "limit": 1} for _ in range(min(count, 1100))]
    return {**command, "ordered": generator.random() < 0.3}


def send_in_session(client, command, session_id):
    with client.start_session() as session:
        original_id = session.session_id
        session._server_session.session_id = session_id
        try:
            reply = client.test.command(dict(command), session=session)
        except OperationFailure as error:
            reply = {"code": error.code}
        finally:
            session._server_session.session_id = original_id
    reply["writeErrors"] = [
        (error["index"], error["code"]) for error in reply.get("writeErrors", [])
    ]
    return {
        name: value
        for name, value in reply.items()
        if name not in ("$clusterTime", "operationTime")
    }


def change_cluster(cluster, admin, shard_key, is_sharded):
    action, shard = generator.random(), f"shard{generator.randrange(3)}"
    if action < 0.05:
        cluster.run("step-down", shard, check=False)
    elif not is_sharded and action < 0.3:
        admin.command("shardCollection", "test.shipments", key=shard_key)
        return True
    elif not is_sharded:
        admin.command("moveRange", "test.shipments", min={"_id": MinKey()}, toShard=shard)
    else:
        key = make_key(generator.randrange(KEY_COUNT))
        bound = {
            field: Int64(generator.randrange(-(2**63), 2**63)) if kind == "hashed" else key[field]
            for field, kind in shard_key.items()
        }
        admin.command(
            {
                "moveRange": "test.shipments",
                generator.choice(["min", "max"]): bound,
                "toShard": shard,
            }
        )
    return is_sharded


def run_retries():
    counts, deadline = collections.Counter(), time.monotonic() + int(sys.argv[2])
    with Cluster(3, 3, balancer_enabled="false") as cluster:
        clients, session_id = (
            [cluster.connect(index) for index in range(3)],
            {"id": Binary(uuid.uuid4().bytes, 4)},
        )
        while time.monotonic() < deadline:
            clients[0].test.shipments.drop()
            clients[0].test.shipments.insert_many(
                make_key(index) for index in range(0, KEY_COUNT, 3)
            )
            shard_key, is_sharded = generator.choice(SHARD_KEYS), False
            for _ in range(12):
                counts["commands"] += 1
                command = {**make_command(), "txnNumber": Int64(counts["commands"])}
                first_reply = send_in_session(generator.choice(clients), command, session_id)
                documents = sorted(map(repr, clients[0].test.shipments.find()))
                for _ in range(2):
                    was_sharded = is_sharded
                    for _ in range(generator.randint(1, 4)):
                        is_sharded = change_cluster(
                            cluster, clients[0].admin, shard_key, is_sharded
                        )
                    reply = send_in_session(generator.choice(clients), command, session_id)
                    is_unchanged = documents == sorted(map(repr, clients[0].test.shipments.find()))
                    if reply != first_reply or not is_unchanged:
                        counts["violations"] += 1
                        print(
                            (
                                f"key={shard_key} sharded={was_sharded}->{is_sharded} "
                                f"unchanged={is_unchanged} {str(command)[:200]}\n  "
                                f"{str(first_reply)[:200]}\n  {str(reply)[:200]}"
                            ),
                            flush=True,
                        )
                        break
    print(dict(counts))
    return f"{counts['violations']} retries differ" if counts["violations"] else None


run_case(run_retries)
