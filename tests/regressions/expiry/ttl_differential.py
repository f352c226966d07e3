"""Compares which documents 53 TTL index specifications delete with a mongod from PATH, and prints
the differences.
"""

import shutil
import subprocess
import tempfile
import time

from bson import (
    Decimal128,
    Int64,
    MaxKey,
    MinKey,
    ObjectId,
    Timestamp,
)
from bson.datetime_ms import DatetimeMS as D
from harness import BASE_PORT, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import PyMongoError

now = int(time.time() * 1000)
OLD = D(now - 10**7)
NEW = D(now + 10**9)
V = [
    OLD,
    NEW,
    D(0),
    D(-1),
    D(-(2**63)),
    D(2**63 - 1),
    D(-(10**15)),
    Timestamp(1, 1),
    Timestamp(0, 1),
    0,
    Int64(5),
    1.5,
    "2001-01-01",
    None,
    True,
    MinKey(),
    MaxKey(),
    ObjectId("000000010000000000000000"),
    [],
    [OLD],
    [NEW],
    [NEW, OLD],
    [[OLD]],
    [NEW, [OLD]],
    [NEW, 5],
    [NEW, None],
    [NEW, Timestamp(1, 1)],
    {"0": OLD},
    {"b": OLD},
    {"b": NEW},
    {"b": [OLD, NEW]},
    {"b": [[OLD]]},
    [{"b": OLD}],
    [{"b": NEW}, {"b": OLD}],
    [[{"b": OLD}]],
    [{"0": OLD}],
    [NEW, {"0": OLD}],
    [{"b": {"0": OLD}}],
    [[NEW], {"b": OLD}],
    [[NEW, OLD]],
    [[[OLD]]],
    {"0": {"b": OLD}},
    [{"b": NEW}, [{"b": OLD}]],
    [5, [{"b": OLD}]],
    {"$date": 0} and {"x": OLD},
]
P = [1, "a", None, [1, 2], [], {"q": 1}, 5.0]
docs = [
    {"_id": i * 10 + j, "a": v, **({"p": p} if j < len(P) else {})}
    for i, v in enumerate(V)
    for j, p in enumerate(P + [0])
]
S = [
    ({"a": 1}, {}),
    ({"a": -1}, {}),
    ({"a.b": 1}, {}),
    ({"a.0": 1}, {}),
    ({"a.1": 1}, {}),
    ({"a.0.b": 1}, {}),
    ({"a.b.0": 1}, {}),
    ({"a.0.0": 1}, {}),
    ({"a.1.b": 1}, {}),
    ({"a": "hashed"}, {"noarr": 1}),
    ({"a": 1}, {"sparse": True}),
    ({"a": 1}, {"hidden": True}),
]
for f in [
    {"p": 1},
    {"p": None},
    {"p": {"$exists": True}},
    {"p": {"$type": "array"}},
    {"p": {"$in": [1, "a", None]}},
    {"p": {"$gte": None}},
    {"$or": [{"p": 5}, {"p.q": 1}]},
    {"p": {"$gt": 1, "$lt": 2}},
    {"a": {"$gt": D(now)}},
    {"p": []},
    {"p": {"$lt": MaxKey()}},
    {},
    {"p": {"$in": []}},
    {"$and": [{"p": 1}], "_id": {"$lt": 100}},
    {"p": {"$exists": False}},
    {"p": {"$ne": 1}},
    {"$comment": "x"},
    {"$alwaysFalse": 1},
    {"$expr": False},
    {"$nor": [{"p": 1}]},
    {"p": {"$all": [1]}},
    {"p": {"$not": {"$gt": 1}}},
    {"p": {"$all": []}},
]:
    S.append(({"a": 1}, {"partialFilterExpression": f}))
for e in [
    0.9,
    -0.5,
    2**31 - 1,
    Int64(2**31),
    Int64(2**32),
    1e300,
    float("inf"),
    float("-inf"),
    float("nan"),
    Decimal128("1E+10"),
    Decimal128("20000.5"),
    Decimal128("1E+400"),
    Decimal128("-0"),
    "5",
    None,
    True,
    20000,
    -1,
]:
    S.append(({"a": 1}, {"expireAfterSeconds": e}))


def setup(c):
    out = []
    for n, (k, o) in enumerate(S):
        o = dict(o)
        col = c.t[f"c{n}"]
        col.insert_many([d for d in docs if not (o.get("noarr") and isinstance(d["a"], list))])
        o.pop("noarr", 0)
        try:
            c.t.command(
                "createIndexes",
                col.name,
                indexes=[{"key": k, "name": "x", "expireAfterSeconds": 60, **o}],
            )
            out.append("ok")
        except PyMongoError as e:
            out.append(e.code)
    return out


def case():
    d = tempfile.mkdtemp()
    m = subprocess.Popen(
        [
            "mongod",
            "--dbpath",
            d,
            "--port",
            str(BASE_PORT + 190),
            "--bind_ip",
            "127.0.0.1",
            "--nounixsocket",
            "--wiredTigerCacheSizeGB",
            "0.25",
            "--setParameter",
            "ttlMonitorSleepSecs=1",
        ],
        stdout=subprocess.DEVNULL,
    )
    try:
        with Cluster(1, 1, ttl_interval_ms=300) as cl:
            a = cl.connect()
            b = MongoClient("127.0.0.1", BASE_PORT + 190)
            ra, rb = setup(a), setup(b)
            time.sleep(4)
            for n, s in enumerate(S):
                x, y = [{d["_id"] for d in c.t[f"c{n}"].find({}, {"_id": 1})} for c in (a, b)]
                if x != y or ra[n] != rb[n]:
                    print(
                        s,
                        ra[n],
                        rb[n],
                        len(x),
                        len(y),
                        "only waybill deleted:",
                        [(V[i]) for i in sorted({i // 10 for i in y - x})][:6],
                        "only mongo deleted:",
                        [V[i] for i in sorted({i // 10 for i in x - y})][:6],
                    )
            print(len(S), len(docs))
    finally:
        m.terminate()
        m.wait()
        shutil.rmtree(d)


run_case(case)
