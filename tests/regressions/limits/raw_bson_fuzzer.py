"""Structure-aware raw BSON fuzzer: duplicate names, odd array keys, swapped types, against real
processes.
"""

import collections
import multiprocessing as mp
import os
import random
import socket
import struct
import subprocess
import time

import bson
from bson import (
    Binary,
    Code,
    CodecOptions,
    DatetimeConversion,
    DatetimeMS,
    Decimal128,
    Int64,
    MaxKey,
    MinKey,
    ObjectId,
    Regex,
    Timestamp,
)
from harness import BASE_PORT, Cluster, run_case, run_waybill
from node_monitor import MEBIBYTE, MemoryMonitor, encode_message, receive_reply

DUR = int(os.environ.get("DUR", 100))


class D(list):
    t = 3


class A(list):
    t = 4


class R:
    def __init__(s, t, b):
        s.t, s.b = t, b

    def __repr__(s):
        return f"R({s.t},{s.b[:40]})"


def conv(v):
    if isinstance(v, (D, A, R)):
        return v
    if isinstance(v, dict):
        return D((k, conv(x)) for k, x in v.items())
    if isinstance(v, list):
        return A((str(i), conv(x)) for i, x in enumerate(v))
    if type(v) is str:
        return R(2, S(v.encode("utf8", "surrogateescape")))
    b = bson.encode({"": v})
    return R(b[4], b[6:-1])


def enc(v):
    if isinstance(v, R):
        return v.b
    b = b"".join(bytes([x.t]) + k.encode("utf8", "surrogateescape") + b"\0" + enc(x) for k, x in v)
    return struct.pack("<i", len(b) + 5) + b + b"\0"


def S(b):
    return struct.pack("<i", len(b) + 1) + b + b"\0"


SC = [
    conv(x)
    for x in [
        0,
        1,
        -1,
        2,
        3,
        5,
        2**31 - 1,
        -(2**31),
        Int64(2**63 - 1),
        Int64(-(2**63)),
        Int64(2**53 + 1),
        1.5,
        -0.0,
        float("nan"),
        float("inf"),
        1e308,
        Decimal128("NaN"),
        Decimal128("1E+6111"),
        Decimal128("-1E-6176"),
        Decimal128("0.1"),
        None,
        True,
        False,
        "",
        "a",
        "b",
        "$a",
        "$a.b",
        "$$ROOT",
        "$$NOW",
        "$",
        "a.b",
        "a.0",
        ".",
        "\0",
        "é" * 3,
        "hashed",
        "*",
        "_id",
        "k",
        "UTC",
        "+25:00",
        "%Y%",
        "day",
        "week",
        MinKey(),
        MaxKey(),
        Regex("a", "i"),
        Regex("^a"),
        Regex("("),
        Timestamp(0, 0),
        Timestamp(2**32 - 1, 2**32 - 1),
        DatetimeMS(2**63 - 1),
        DatetimeMS(-(2**63)),
        DatetimeMS(5),
        ObjectId(b"a" * 12),
        Binary(b"ab", 0),
        Binary(b"", 128),
        Binary(b"x" * 16, 4),
        Code("x"),
        Code("x", {"a": 1}),
    ]
]
POISON = b"\x02a\0\xff\xff\xff\x7f"
SC += [
    R(6, b""),
    R(14, S(b"a")),
    R(12, S(b"a") + b"x" * 12),
    R(2, S(b"\xff\xc3")),
    R(19, b"\xff" * 16),
    R(19, b"\xff" * 14 + b"\x01\x30"),
] + [
    R(2, S(POISON)),
    R(5, struct.pack("<i", len(POISON)) + b"\x02"[:0] + b"\x05" + POISON),
    R(18, b"\0\0\0\0\x02\x01\x01\x01"),
    R(7, b"\xff\xff\xff\x7f\x02a\0\xff\xff\xff\x7f\0"),
] * 4
NAMES = [
    "a",
    "b",
    "c",
    "k",
    "_id",
    "0",
    "1",
    "2",
    "00",
    "",
    "a.b",
    "a.0",
    "a.$",
    "a.$[]",
    "a.$[e]",
    "$a",
    "a.b.c",
    "a.1.b",
    "\udcff",
    "$ref",
    "$id",
    "-1",
    "99999999999999999999",
]
EX = (
    "$literal $cond $switch $ifNull $let $and $or $not $cmp $eq $add $subtract $multiply $divide "
    "$mod $abs $ceil $floor $round $trunc $sqrt $pow $sum $avg $min $max $rand $concat $toLower "
    "$toUpper $strcasecmp $strLenBytes $strLenCP $substr $substrBytes $substrCP $indexOfBytes "
    "$indexOfCP $split $trim $ltrim $rtrim $replaceOne $replaceAll $regexMatch $size $isArray "
    "$arrayElemAt $first $last $in $indexOfArray $slice $concatArrays $reverseArray $range $map "
    "$filter $reduce $setUnion $setIntersection $setDifference $setIsSubset $setEquals "
    "$allElementsTrue $mergeObjects $objectToArray $arrayToObject $getField $setField "
    "$unsetField $bsonSize $year $week $isoWeek $dateToString $dateAdd $dateSubtract $dateDiff "
    "$dateTrunc $type $convert $toBool $toInt $toLong $toDouble $toDecimal $toString $toDate "
    "$toObjectId"
).split()
ARGS = {
    "$trim": "input chars",
    "$replaceAll": "input find replacement",
    "$regexMatch": "input regex options",
    "$map": "input as in",
    "$filter": "input cond limit",
    "$reduce": "input initialValue in",
    "$getField": "field input",
    "$setField": "field input value",
    "$dateToString": "date format timezone",
    "$dateAdd": "startDate unit amount timezone",
    "$dateDiff": "startDate endDate unit timezone",
    "$dateTrunc": "date unit binSize timezone",
    "$convert": "input to onError",
    "$let": "vars in",
    "$switch": "branches default",
}


def val(r, d=2):
    x = r.random()
    if d <= 0 or x < 0.5:
        return r.choice(SC) if r.random() < 0.6 else conv(r.randrange(6))
    if x < 0.52:
        return conv([r.choice([i % 7, i, {"b": i % 5}]) for i in range(r.choice([300, 3000]))])
    if x < 0.55:
        return conv("x" * r.choice([40, 17000, 300000]))
    if x < 0.78:
        return D(
            (r.choice(NAMES[:6] if r.random() < 0.8 else NAMES), val(r, d - 1))
            for _ in range(r.randrange(4))
        )
    return A(
        (str(i) if r.random() < 0.8 else r.choice(NAMES), val(r, d - 1))
        for i in range(r.randrange(5))
    )


def path(r):
    return r.choice(NAMES[:3] + ["a.b", "a.0", "k"] if r.random() < 0.8 else NAMES)


def expr(r, d=2):
    if d <= 0 or r.random() < 0.3:
        return conv("$" + path(r)) if r.random() < 0.5 else val(r, 1)
    op = r.choice(EX + list(ARGS))
    if op in ARGS:
        return conv({op: {k: expr(r, d - 1) for k in ARGS[op].split() if r.random() < 0.85}})
    return conv({op: [expr(r, d - 1) for _ in range(r.choice([1, 1, 2, 2, 3]))]})


def filt(r, d=2):
    x = r.random()
    if x < 0.3:
        i = r.randrange(12)
        return conv(r.choice([{"_id": i, "k": i}, {"k": i}, {"_id": i}, {}]))
    if d and x < 0.42:
        return conv(
            {r.choice(["$or", "$and", "$nor"]): [filt(r, d - 1) for _ in range(r.randrange(1, 4))]}
        )
    if x < 0.47:
        return conv({"$expr": expr(r)})

    def pred():
        op = r.choice(
            (
                "$eq $ne $gt $gte $lt $lte $in $nin $all $exists $type $elemMatch $size $regex "
                "$mod $not $bitsAllSet"
            ).split()
        )
        return op, (
            conv([val(r, 1) for _ in range(r.randrange(4))])
            if op in ("$in", "$nin", "$all", "$mod")
            else (filt(r, 0) if r.random() < 0.5 else D([pred()]))
            if op in ("$elemMatch", "$not")
            else val(r, 1)
        )

    return D(
        (
            r.choice([path(r), "_id", "k"]),
            D(pred() for _ in range(r.choice([1, 1, 2]))) if r.random() < 0.7 else val(r),
        )
        for _ in range(r.choice([1, 1, 2]))
    )


def doc(r):
    i = r.randrange(12)
    k = conv(i) if r.random() < 0.85 else val(r, 2)
    f = (
        [("_id", k), ("k", k)]
        + [
            (r.choice(NAMES[:3] if r.random() < 0.85 else NAMES), val(r, 3))
            for _ in range(r.randrange(5))
        ]
        + [("p", conv("p" * r.choice([100, 100, 20000, 20000, 300000])))]
    )
    if r.random() < 0.2:
        r.shuffle(f)
    return D(f)


def stage(r):
    def acc():
        return {
            "_id": expr(r, 1),
            **{
                n: {
                    r.choice(
                        (
                            "$sum $avg $min $max $first $push $addToSet $mergeObjects $stdDevPop"
                        ).split()
                    ): expr(r, 1)
                }
                for n in "ab"
            },
        }

    return conv(
        r.choice(
            [
                lambda: {"$match": filt(r)},
                lambda: {"$set": {path(r): expr(r)}},
                lambda: {"$project": {path(r): expr(r)}},
                lambda: {"$unset": path(r)},
                lambda: {"$replaceWith": expr(r)},
                lambda: {
                    "$unwind": {
                        "path": "$" + path(r),
                        "includeArrayIndex": path(r),
                        "preserveNullAndEmptyArrays": True,
                    }
                },
                lambda: {r.choice(["$group", "$_mergeGroups", "$_partialGroup"]): acc()},
                lambda: {"$sort": {path(r): r.choice([1, -1])}},
                lambda: {
                    r.choice(
                        ["$limit", "$skip", "$count", "$sortByCount", "$_distinctValues"]
                    ): val(r, 0)
                },
                lambda: {
                    r.choice(["$sample", "$_partialSample", "$_mergeSamples"]): {"size": val(r, 0)}
                },
            ]
        )()
    )


def upd(r):
    x = r.random()
    if x < 0.15:
        return doc(r)
    if x < 0.3:
        return conv([stage(r) if r.random() < 0.3 else {"$set": {path(r): expr(r)}}])

    def one():
        op = r.choice(
            (
                "$set $set $set $unset $inc $mul $min $max $rename $currentDate $bit $push $push "
                "$addToSet $pop $pull $pullAll $setOnInsert"
            ).split()
        )
        v = {
            "$rename": lambda: path(r),
            "$pop": lambda: r.choice([1, -1]),
            "$currentDate": lambda: True,
            "$bit": lambda: {"xor": val(r, 0)},
            "$pullAll": lambda: [val(r, 1)],
            "$push": lambda: r.choice(
                [
                    val(r),
                    {
                        "$each": [val(r), val(r)],
                        r.choice(["$slice", "$position", "$sort"]): r.choice(
                            [1, -1, {"b": 1}, val(r, 0)]
                        ),
                    },
                ]
            ),
        }.get(op, lambda: val(r))()
        return op, conv({path(r): v})

    return D(one() for _ in range(r.choice([1, 1, 2])))


def cmd(r):
    col = r.choice(["sh", "plain", "plain", "hs", "cp"])
    ns = "t." + col
    x = r.random()
    db = "t"

    def key():
        return {"k": val(r, 2)} if col != "cp" else {"k": val(r, 1), "a.b": val(r, 1)}

    def proj():
        return {
            path(r): r.choice([1, 0, {"$slice": val(r, 1)}, {"$elemMatch": filt(r, 0)}, expr(r)])
        }

    def srt():
        return {path(r): r.choice([1, -1]) for _ in range(r.randrange(3))}

    if x < 0.12:
        c = {"insert": col, "documents": [doc(r) for _ in range(3)], "ordered": False}
    elif x < 0.45:
        i = r.randrange(12)
        c = {
            "update": col,
            "updates": [
                {
                    "q": filt(r) if r.random() < 0.4 else {"_id": i, "k": i},
                    "u": upd(r),
                    "upsert": r.random() < 0.3,
                    "multi": r.random() < 0.15,
                    **({"arrayFilters": [{"e": val(r, 1)}]} if r.random() < 0.05 else {}),
                }
            ],
        }
    elif x < 0.5:
        c = {
            "findAndModify": col,
            "query": filt(r),
            "update": upd(r),
            "fields": proj(),
            "sort": srt(),
            "new": True,
            "upsert": r.random() < 0.3,
        }
    elif x < 0.54:
        c = {"delete": col, "deletes": [{"q": filt(r), "limit": r.choice([0, 1, 1])}]}
    elif x < 0.68:
        c = {
            "find": col,
            "filter": filt(r),
            "sort": srt(),
            **r.choice(
                [
                    {},
                    {"projection": proj()},
                    {"hint": srt()},
                    {"let": {"v": expr(r)}},
                    {"skip": val(r, 0), "limit": val(r, 0)},
                    {"batchSize": val(r, 0)},
                ]
            ),
        }
    elif x < 0.8:
        c = {
            "aggregate": col,
            "cursor": {},
            "pipeline": [stage(r) for _ in range(r.randrange(1, 4))],
        }
    elif x < 0.83:
        c = r.choice(
            [
                {"distinct": col, "key": path(r), "query": filt(r)},
                {"count": col, "query": filt(r), "limit": val(r, 0), "skip": val(r, 0)},
                {"explain": {"find": col, "filter": filt(r), "sort": srt()}},
                {"explain": {"update": col, "updates": [{"q": filt(r), "u": upd(r)}]}},
            ]
        )
    elif x < 0.85:
        c = r.choice(
            [
                {
                    "createIndexes": col,
                    "indexes": [
                        {
                            "key": {
                                path(r): r.choice([1, -1, 1, "hashed"])
                                for _ in range(r.choice([1, 2]))
                            },
                            "name": f"i{r.randrange(6)}",
                            **r.choice(
                                [
                                    {},
                                    {},
                                    {"sparse": True},
                                    {"unique": True},
                                    {"expireAfterSeconds": val(r, 0)},
                                    {"partialFilterExpression": filt(r)},
                                    {"collation": {"locale": "simple"}},
                                    {"hidden": True},
                                ]
                            ),
                        }
                    ],
                }
            ]
            * 3
            + [
                {
                    "dropIndexes": col,
                    "index": r.choice([f"i{r.randrange(6)}", srt(), ["i1", "i2"]]),
                },
                {"collMod": col, "index": {"name": "i1", "expireAfterSeconds": 5}},
            ]
        )
    elif x < 0.88:
        c = {
            "aggregate": r.choice([col, 1]),
            "cursor": {},
            "pipeline": [
                {
                    "$changeStream": r.choice(
                        [
                            {
                                "fullDocument": "updateLookup",
                                "startAtOperationTime": Timestamp(int(time.time()) - 1, 0),
                            },
                            {
                                "resumeAfter": {
                                    "_data": "01"
                                    + format(
                                        r.choice([1, 2**64 - 1, int(time.time()) << 32]), "016X"
                                    )
                                    + f"{r.choice([0, 1, 2**32 - 1]):08X}"
                                    f"{r.choice([0, 2**32 - 1]):08X}00"
                                }
                            },
                        ]
                    )
                },
                stage(r),
            ],
            "maxTimeMS": 200,
        }
    elif x < 0.94:
        c = r.choice(
            [
                {"collStats": col, "scale": 1},
                {"dbStats": 1, "scale": 1},
                {"listCollections": 1, "filter": filt(r), "cursor": {"batchSize": 1}},
                {"listIndexes": col, "cursor": {}},
                {
                    "create": "z",
                    "idIndex": {"key": {"_id": 1}, "name": "_id_", "v": 2},
                    "collation": {"locale": "simple"},
                },
                {"drop": "z"},
                {
                    "aggregate": col,
                    "cursor": {},
                    "pipeline": [{"$collStats": {"storageStats": {"scale": 1}, "count": {}}}],
                },
                {"killCursors": col, "cursors": [Int64(1)]},
                {"getMore": Int64(1), "collection": col},
                {
                    "hello": 1,
                    "client": {"application": {"name": "a"}},
                    "topologyVersion": {"processId": ObjectId(), "counter": Int64(0)},
                    "maxAwaitTimeMS": 1,
                    "saslSupportedMechs": "a.b",
                },
                {
                    "saslStart": 1,
                    "mechanism": "SCRAM-SHA-256",
                    "payload": b"n,,n=a,r=b",
                    "options": {"skipEmptyExchange": True},
                },
                {"saslContinue": 1, "payload": b"c=biws,r=b,p=AA=="},
                {"usersInfo": [{"user": "a", "db": "t"}, "b"]},
                {
                    "createUser": "a",
                    "pwd": "b",
                    "roles": [{"role": "read", "db": "t"}, "read"],
                    "mechanisms": ["SCRAM-SHA-256"],
                },
                {"dropUser": "a"},
                {"grantRolesToUser": "a", "roles": ["read"]},
                {"endSessions": [{"id": Binary(b"x" * 16, 4)}]},
                {"killAllSessions": [{"user": "a", "db": "b"}]},
            ]
        )
    else:
        db = "admin"
        c = r.choice(
            [
                {"split": ns, r.choice(["middle", "find"]): key()},
                {"split": ns, "middles": [key(), key()]},
                {"split": ns, "bounds": [key(), key()]},
                {"mergeChunks": ns, "bounds": [key(), key()]},
                {"moveRange": ns, "min": key(), "toShard": f"shard{r.randrange(2)}"},
                {"moveChunk": ns, "find": key(), "to": f"shard{r.randrange(2)}"},
                {
                    "shardCollection": "t.z",
                    "key": {path(r): r.choice([1, "hashed"]) for _ in range(2)},
                    "numInitialChunks": 2,
                    "unique": False,
                },
                {
                    "aggregate": 1,
                    "cursor": {},
                    "pipeline": [{"$currentOp": {"allUsers": True, "idleCursors": True}}, stage(r)],
                },
                {"currentOp": 1, "a": val(r)},
                {"listDatabases": 1, "filter": filt(r)},
                {"getParameter": "*"},
                {"renameCollection": "t.z", "to": "t.y", "dropTarget": True},
                {"enableSharding": "t", "primaryShard": "shard0"},
            ]
        )
        if r.random() < 0.2:
            db = "config"
            c = r.choice(
                [
                    {
                        "find": r.choice(["chunks", "collections", "changelog"]),
                        "filter": filt(r),
                        "sort": {"min": 1},
                    },
                    {
                        "update": "collections",
                        "updates": [{"q": {"_id": ns}, "u": {"$set": {"noBalance": True}}}],
                    },
                ]
            )
    if r.random() < 0.15:
        c.update(
            r.choice(
                [
                    {
                        "$readPreference": {
                            "mode": "nearest",
                            "tags": [{}],
                            "maxStalenessSeconds": 5,
                            "hedge": {"enabled": False},
                        }
                    },
                    {"readConcern": {"level": "local"}},
                    {"writeConcern": {"w": val(r, 1), "wtimeout": 5000}},
                    {"apiVersion": "1", "apiStrict": True},
                    {"comment": val(r)},
                    {
                        "lsid": {"id": Binary(b"x" * 16, 4)},
                        "txnNumber": Int64(int(time.time() * 30)),
                    },
                ]
            )
        )
    c = conv({**c, "$db": db})
    for _ in range(r.choice([0, 0, 0, 1, 1, 2]) if x < 0.83 else r.choice([0, 1, 1, 2])):
        nodes = []

        def walk(v):
            if not isinstance(v, R) and len(v) < 50:
                nodes.extend((v, i) for i in range(len(v)))
                for _k, y in v:
                    walk(y)

        walk(c)
        v, i = r.choice(nodes)
        k, y = v[i]
        m = r.randrange(7)
        if m < 2:
            v[i] = (k, val(r, 1))
        elif m == 2 and not isinstance(y, R):
            v[i] = (k, (A if y.t == 3 else D)(y))
        elif m == 3:
            v.insert(r.randrange(len(v) + 1) or (v is c), (k, val(r, 1) if r.random() < 0.7 else y))
        elif m == 4:
            v[i] = (r.choice(NAMES), y)
        elif m == 5:
            del v[i]
        elif m == 6 and v is not c:
            v.insert(0, (r.choice(NAMES), val(r, 0)))
        if not c:
            break
    return c


def is_known(c):
    for k, v in c:
        if (
            k == "pipeline"
            and isinstance(v, A)
            and v
            and v[0][1].t != 3
            and any(x == "0" for x, _ in v[1:])
        ):
            return True


def worker(seed, q, stop):
    r = random.Random(seed)
    st = collections.Counter()
    end = time.time() + DUR
    s = None
    while time.time() < end and not stop.is_set():
        try:
            c = cmd(r)
        except IndexError:
            continue
        if is_known(c):
            continue
        try:
            if s is None:
                s = socket.create_connection(("127.0.0.1", BASE_PORT), timeout=25)
            t = time.time()
            s.sendall(encode_message(enc(c)))
            b = receive_reply(s)
            t = time.time() - t
            ok = b"\x01ok\0" + struct.pack("<d", 1) in b[-200:]
            st["ok" if ok else "error"] += 1
            if t > 8:
                print("SLOW", t, str(c)[:900], b[:300], flush=True)
            if not ok:
                try:
                    d = bson.decode(
                        b, CodecOptions(datetime_conversion=DatetimeConversion.DATETIME_MS)
                    )
                    if d["code"] in (1, 8, 17, 6, 22) or d["code"] > 10**7:
                        st[(d["code"], d["errmsg"][:100])] += 1
                except Exception as e:
                    st[("undecodable", str(e)[:50], c[0][0])] += 1
        except OSError as e:
            print("LOST", e, str(c)[:1500], flush=True)
            s = None
            time.sleep(1)
    q.put(st)


def run_fuzzer():
    with Cluster(2, 1, log_window_bytes="128MiB", ttl_interval_ms=500) as c:
        cl = c.connect()
        for n, k in (("sh", {"k": 1}), ("hs", {"k": "hashed"}), ("cp", {"k": 1, "a.b": 1})):
            cl.admin.command("shardCollection", "t." + n, key=k)
        for n in ("sh", "plain"):
            cl.t[n].create_index("a")
            cl.t[n].create_index([("a.b", 1), ("k", -1)])
        m = MemoryMonitor(c.list_nodes(), 2000 * MEBIBYTE)
        q = mp.Queue()
        stop = mp.Event()
        seed = int(os.environ.get("SEED", 1))
        ps = [mp.Process(target=worker, args=(seed * 10 + i, q, stop)) for i in range(4)]
        [p.start() for p in ps]
        end = time.time() + DUR
        while time.time() < end and not m.list_exited_names():
            time.sleep(0.2)
        stop.set()
        print(sum((q.get(timeout=60) for p in ps), collections.Counter()))
        print(
            subprocess.run(
                (
                    f"grep -h '\"error\"\\|fatal\\|check failed\\|terminate' {c.directory}/logs/* "
                    "| cut -c1-1500 | head"
                ),
                shell=True,
                capture_output=True,
                text=True,
            ).stdout
        )
        if m.list_exited_names():
            return f"exited {m.list_exited_names()} killed {m.killed_names}"
        bad = []
        for n in ("sh", "hs", "plain", "cp"):
            total = cl.t[n].count_documents({}, hint={"$natural": 1})
            for ix in cl.t.command(
                "listIndexes",
                n,
                codec_options=CodecOptions(
                    unicode_decode_error_handler="replace",
                    datetime_conversion=DatetimeConversion.DATETIME_MS,
                ),
            )["cursor"]["firstBatch"]:
                if (
                    not set(ix) & {"sparse", "partialFilterExpression", "hidden"}
                    and (got := cl.t[n].count_documents({}, hint=ix["name"])) != total
                ):
                    bad.append((n, ix, got, total))
        r = run_waybill("compare-members", "--directory", c.directory, check=False)
        if r.returncode:
            bad.append(r.stdout[-300:] + r.stderr[-300:])
        return str(bad) if bad else None


run_case(run_fuzzer)
