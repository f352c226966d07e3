"""Cancellation stress: disconnects, maxTimeMS, killOp and killAllSessions at random moments."""

import collections
import multiprocessing as mp
import os
import random
import signal
import socket
import struct
import subprocess
import time

import bson
from bson import Binary, Int64
from harness import BASE_PORT, Cluster, is_running, run_case, run_waybill
from node_monitor import MEBIBYTE, MemoryMonitor, encode_message, receive_reply

DUR = int(os.environ.get("DUR", 90))


def slow(n):
    return {
        "$reduce": {
            "input": {"$range": [0, {"$add": [n, {"$size": {"$objectToArray": "$$ROOT"}}]}]},
            "initialValue": 0,
            "in": {"$add": ["$$value", 1]},
        }
    }


def gen(r):
    col = r.choice(["sh", "sh", "plain", "hs", "tmp"])
    k = r.randrange(3000)

    def pad():
        return "x" * r.choice(
            [10, 10, 1000, 70000, 300000, 300000, 2000000] if r.random() < 0.3 else [10]
        )

    def filt():
        return r.choice(
            [
                {},
                {"_id": k},
                {"k": k},
                {"k": k, "_id": k},
                {"k": {"$gt": k}},
                {"v": {"$lt": r.randrange(50)}},
                {
                    "$expr": {"$gt": [slow(r.choice([10, 1000, 20000])), 0]},
                    "k": {"$gt": k, "$lt": k + 30},
                },
                {"k": {"$in": list(range(0, r.choice([10, 3000, 20000]), 2))}},
                {"_id": {"$in": list(range(k, k + r.choice([10, 3000])))}},
                {"tags": r.randrange(100)},
                {"k": {"$in": []}},
                {"v": k % 50, "z": {"$ne": pad()}},
            ]
        )

    def upd():
        return r.choice(
            [
                {"$inc": {"n": 1}},
                {"$inc": {"n": 1}},
                {"$set": {"v": r.randrange(50)}},
                [{"$set": {"w": slow(r.choice([10, 3000]))}}],
                {"$push": {"tags": {"$each": [r.randrange(100)], "$slice": -20}}},
            ]
        )

    x = r.random()
    db = "t"
    if x < 0.15:
        c = {
            "find": col,
            "filter": filt(),
            "batchSize": r.choice([0, 1, 100, 5000]),
            **r.choice(
                [
                    {},
                    {"sort": {"v": 1}},
                    {"sort": {"k": -1}},
                    {"sort": {"n": 1}, "limit": r.choice([1, 50])},
                    {"projection": {"a": slow(100)}},
                ]
            ),
        }
    elif x < 0.3:
        c = {
            "aggregate": col,
            "cursor": {"batchSize": r.choice([0, 1, 100])},
            "pipeline": [{"$match": filt()}]
            + r.sample(
                [
                    {"$unwind": "$tags"},
                    {"$group": {"_id": "$v", "tags": {"$push": "$k"}}},
                    {"$sort": {"v": 1}},
                    {"$limit": r.choice([1, 1000])},
                    {"$skip": 5},
                    {"$set": {"q": slow(200)}},
                    {"$sample": {"size": r.choice([0, 10])}},
                    {"$count": "c"},
                ],
                r.randrange(4),
            ),
        }
    elif x < 0.35:
        c = {
            "aggregate": r.choice([col, 1]),
            "cursor": {},
            "pipeline": [
                {
                    "$changeStream": r.choice(
                        [
                            {},
                            {"fullDocument": "updateLookup"},
                            {
                                "fullDocument": "updateLookup",
                                "startAtOperationTime": bson.Timestamp(int(time.time()) - 2, 0),
                            },
                        ]
                    )
                }
            ]
            + r.choice([[], [{"$match": {"operationType": "update"}}]]),
        }
    elif x < 0.4:
        c = r.choice(
            [
                {"count": col, "query": filt()},
                {"distinct": col, "key": "tags", "query": filt()},
                {"explain": {"find": col, "filter": filt()}},
                {"collStats": col},
                {"dbStats": 1},
                {"listCollections": 1},
                {"listIndexes": col},
            ]
        )
    elif x < 0.5:
        c = {
            "insert": col,
            "ordered": r.random() < 0.5,
            "documents": [
                {
                    "_id": (i := r.randrange(4000)),
                    "k": i,
                    "v": i % 50,
                    "tags": [i % 100, i % 7],
                    "p": pad() if n < 3 else "",
                }
                for n in range(r.choice([1, 1, 5, 200, 2000]))
            ],
        }
    elif x < 0.62:
        c = {
            "update": col,
            "updates": [
                {"q": filt(), "u": upd(), "multi": r.random() < 0.4}
                for _ in range(r.choice([1, 1, 3]))
            ],
        }
    elif x < 0.72:
        c = {
            "update": col,
            "updates": [
                {
                    "q": {"_id": (i := r.randrange(20)), "k": i},
                    "u": r.choice(
                        [
                            {"$set": {"p": pad()}},
                            {"k": i, "p": pad()},
                            {"$set": {"tags": list(range(r.choice([3, 3000])))}},
                            {"$inc": {"n": 1}},
                        ]
                    ),
                    "upsert": True,
                }
                for _ in range(r.choice([1, 1, 4]))
            ],
        }
    elif x < 0.78:
        c = {
            "findAndModify": col,
            "query": filt(),
            "update": upd(),
            "new": True,
            **r.choice([{}, {"sort": {"v": 1}}]),
        }
    elif x < 0.82:
        c = {
            "delete": col,
            "deletes": [
                r.choice(
                    [
                        {"q": filt(), "limit": 1},
                        {"q": {"k": {"$gt": k, "$lt": k + 100}}, "limit": 0},
                    ]
                )
            ],
        }
    elif x < 0.86:
        c = r.choice(
            [
                {
                    "createIndexes": col,
                    "indexes": [{"key": {(f := r.choice(["v", "tags", "n"])): 1}, "name": f}],
                },
                {"dropIndexes": col, "index": r.choice(["v", "tags", "n"])},
                {"drop": "tmp"},
                {"create": "tmp"},
            ]
        )
    else:
        db = "admin"
        c = r.choice(
            [
                {
                    "moveRange": "t.sh",
                    "min": {"k": k // 100 * 100},
                    "toShard": r.choice(["shard0", "shard1"]),
                },
                {"split": "t.sh", "middle": {"k": k // 100 * 100}},
                {"renameCollection": "t.tmp", "to": "t.tmp2", "dropTarget": True},
                {"renameCollection": "t.tmp2", "to": "t.tmp", "dropTarget": True},
                {"shardCollection": "t.tmp", "key": {"k": r.choice([1, "hashed"])}},
                {"currentOp": 1},
                {"currentOp": 1},
                {"currentOp": 1},
                {"currentOp": 1},
                {
                    "aggregate": 1,
                    "cursor": {},
                    "pipeline": [{"$currentOp": {"allUsers": True, "idleCursors": True}}],
                },
                {"killAllSessions": []},
                {"listDatabases": 1},
                {"clusterStatus": 1},
                {"refreshSessions": []},
                {"usersInfo": 1},
                {"createUser": f"u{r.randrange(3)}", "pwd": "p", "roles": []},
                {"dropUser": f"u{r.randrange(3)}"},
            ]
        )
    name = next(iter(c))
    if r.random() < 0.5:
        c["maxTimeMS"] = r.choice([1, 2, 5, 20, 100, 1000])
    if r.random() < 0.6:
        c["lsid"] = {"id": Binary(bytes([r.randrange(40)]) * 16, 4)}
        if name in ("insert", "update", "delete", "findAndModify") and r.random() < 0.7:
            c["txnNumber"] = Int64(int(time.time() * 20))
    if name in ("find", "aggregate", "count") and r.random() < 0.3:
        c["$readPreference"] = {"mode": r.choice(["secondary", "nearest", "primaryPreferred"])}
    c["$db"] = db
    return c


def worker(seed, q):
    import threading

    stats = collections.Counter()
    end = time.time() + DUR

    def run(seed):
        r = random.Random(seed)
        s = None
        while time.time() < end:
            try:
                if s is None:
                    s = socket.create_connection(("127.0.0.1", BASE_PORT + r.randrange(2)))
                c = gen(r)
                for _step in range(5):
                    name = next(iter(c))
                    m = encode_message(c, 2 if r.random() < 0.03 else 0)
                    s.settimeout(30)
                    if r.random() < 0.02:
                        s.sendall(m[: r.randrange(len(m))])
                        raise TimeoutError
                    s.sendall(m)
                    if m[16] == 2:
                        break
                    s.settimeout(r.choice([0.0001, 0.001, 0.003, 0.01, 0.05, 0.3, 3, 3, 3]))
                    rep = bson.decode(receive_reply(s))
                    code = rep.get("code", 0)
                    for e in rep.get("writeErrors", [])[:1]:
                        code = e["code"]
                    stats[code] += 1
                    if code in (1, 8, 96, 17, 6, 89):
                        stats[
                            (name, code, str(rep.get("errmsg") or rep.get("writeErrors"))[:150])
                        ] += 1
                    if rep.get("inprog"):
                        c = {
                            "killOp": 1,
                            "op": r.choice(rep["inprog"]).get("opid", "a:b:c"),
                            "$db": "admin",
                        }
                    elif rep.get("cursor", {}).get("id"):
                        d, co = rep["cursor"]["ns"].split(".", 1)
                        c = {
                            "getMore": Int64(rep["cursor"]["id"]),
                            "collection": co,
                            "$db": d,
                            **({"lsid": c["lsid"]} if "lsid" in c else {}),
                            **r.choice([{}, {"maxTimeMS": r.choice([1, 50])}, {"batchSize": 7}]),
                        }
                    else:
                        break
            except OSError as e:
                stats[type(e).__name__] += 1
                if s:
                    if r.random() < 0.5:
                        s.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    s.close()
                else:
                    time.sleep(0.1)
                s = None

    ts = [threading.Thread(target=run, args=(seed * 100 + i,)) for i in range(10)]
    [t.start() for t in ts]
    [t.join() for t in ts]
    q.put(stats)


def run_stress():
    with Cluster(
        2,
        2,
        log_window_bytes="128MiB",
        max_client_buffer_bytes=os.environ.get("BUF", "512MiB"),
        max_cursor_count=200,
        ttl_interval_ms=500,
    ) as c:
        cl = c.connect()
        cl.admin.command("shardCollection", "t.sh", key={"k": 1})
        cl.admin.command("shardCollection", "t.hs", key={"k": "hashed"})
        for n in ("sh", "hs", "plain"):
            cl.t[n].insert_many(
                [{"_id": i, "k": i, "v": i % 50, "tags": [i % 100, i % 7]} for i in range(3000)]
            )
        m = MemoryMonitor(c.list_nodes(), 2000 * MEBIBYTE)
        q = mp.Queue()
        seed = int(os.environ.get("SEED", 1))
        ps = [mp.Process(target=worker, args=(seed * 10 + i, q)) for i in range(3)]
        [p.start() for p in ps]
        end = time.time() + DUR
        while os.environ.get("FAULTS") and time.time() < end - 8:
            time.sleep(random.uniform(1, 4))
            n = random.choice([n for n in m.pids if "router" not in n])
            if is_running(m.pids[n]):
                os.kill(m.pids[n], signal.SIGSTOP)
                time.sleep(random.choice([0.3, 1, 3]))
                os.kill(m.pids[n], signal.SIGCONT)
        tot = sum((q.get() for p in ps), collections.Counter())
        print(sum(tot.values()), dict(tot))
        print(m.format_peaks())
        print(
            subprocess.run(
                (
                    f"grep -h '\"error\"\\|fatal\\|check failed' {c.directory}/logs/* | cut "
                    "-c1-1500 | head"
                ),
                shell=True,
                capture_output=True,
                text=True,
            ).stdout
        )
        if m.list_exited_names():
            return f"exited {m.list_exited_names()} killed {m.killed_names}"
        time.sleep(10)
        bad = []
        ops = [o for o in cl.admin.command("currentOp")["inprog"] if o.get("secs_running", 0) > 5]
        if ops:
            bad.append(str(ops)[:1500])
        for ri in (0, 1):
            cl = c.connect(ri, socketTimeoutMS=40000)
            for n in ("sh", "hs", "plain", "tmp", "tmp2"):
                for nm, f in dict(
                    big=lambda: cl.t[n].replace_one(
                        {"_id": 1, "k": 1}, {"k": 1, "p": "y" * 5000000}, upsert=True
                    ),
                    many=lambda: cl.t[n].update_many({}, {"$inc": {"n": 1}}),
                    ix=lambda: cl.t[n].create_index("zz"),
                    agg=lambda: list(cl.t[n].aggregate([{"$group": {"_id": "$v"}}])),
                ).items():
                    try:
                        f()
                    except Exception as e:
                        bad.append((ri, n, nm, str(e)[:200]))
                ids = [(d["k"], d["_id"]) for d in cl.t[n].find({}, {"k": 1})]
                if len(ids) != len(set(ids)):
                    bad.append(("dups", n))
                for ix in cl.t[n].list_indexes():
                    got = sorted(
                        (d["k"], d["_id"]) for d in cl.t[n].find({}, {"k": 1}).hint(ix["name"])
                    )
                    if got != sorted(ids):
                        bad.append(("index", n, ix["name"], len(got), len(ids)))
        r = run_waybill("compare-members", "--directory", c.directory, check=False)
        if r.returncode:
            bad.append(r.stdout[-300:] + r.stderr[-300:])
        return str(bad) if bad else None


run_case(run_stress)
