"""Compares Waybill with a standalone MongoDB on collections of tens of thousands of documents.

Usage: large_differential.py WAYBILL_PORT MONGODB_PORT FIRST_SEED DURATION_S
Each seed selects a shard key, whether it is set before or after the load, ranges, indexes, and
whether ranges move during the commands. The reference has no secondary index. Every difference is
printed with its seed and step. The exit status is 1 if there was any.
"""

import datetime
import hashlib
import random
import sys
import threading
import time

from bson import Int64, MaxKey, MinKey, Regex
from bson.decimal128 import Decimal128
from pymongo import MongoClient
from pymongo.errors import OperationFailure

waybill = MongoClient("127.0.0.1", int(sys.argv[1]))
reference = MongoClient("127.0.0.1", int(sys.argv[2]))
deadline = time.monotonic() + float(sys.argv[4])
LAYOUTS = [
    None,
    {"_id": 1},
    {"_id": "hashed"},
    {"k": 1},
    {"k": "hashed"},
    {"k": 1, "t": 1},
    {"k": 1, "t": "hashed"},
    {"k": "hashed", "t": 1},
    {"s.x": 1},
    {"k": 1, "_id": 1},
    {"t": 1, "k": 1},
    {"_id": "hashed", "k": 1},
    {"_id": 1, "k": 1},
]
FIELDS = ["_id", "k", "k", "t", "a", "b", "w", "d", "s.x", "tags", "ev.c", "ev.n", "r", "m"]
SHARDS = [shard["_id"] for shard in waybill.admin.command("listShards")["shards"]]
EPOCH = datetime.datetime(2026, 1, 1)


def generate_value(rng, field, count):
    if field == "_id":
        return rng.randrange(count)
    if field != "m" and rng.random() < 0.01:
        return None
    if field == "k":
        return (
            rng.choice([int, int, float, Int64])(rng.randrange(2000))
            if rng.random() < 0.9
            else f"k{rng.randrange(300)}"
        )
    if field in ("t", "s.x"):
        return rng.randrange(700)
    if field in ("a", "ev.c"):
        return rng.randrange(4)
    if field in ("b", "tags", "ev.n", "r"):
        return rng.randrange(500)
    if field == "w":
        return "".join(rng.choices("ab\x01é", k=rng.randrange(6)))
    if field == "d":
        return EPOCH + datetime.timedelta(minutes=rng.randrange(100000))
    return rng.choice(
        [
            None,
            True,
            1,
            2.5,
            Decimal128("2.50"),
            "x",
            "",
            {"q": 1},
            {},
            [],
            [1, "x"],
            [[1]],
            [None],
            MinKey(),
            MaxKey(),
            float("nan"),
            float("inf"),
            Int64(2**53 + 1),
            b"z",
            EPOCH,
        ]
    )


def generate_document(rng, identifier, count):
    document = {"_id": identifier}
    for field in ("k", "t", "a", "b", "w", "d", "m"):
        if rng.random() < 0.97:
            document[field] = generate_value(rng, field, count)
    document["s"] = {"x": generate_value(rng, "s.x", count)} if rng.random() < 0.98 else 7
    if rng.random() < 0.5:
        document["r"] = (
            generate_value(rng, "r", count)
            if rng.random() < 0.9998
            else [rng.randrange(500), rng.randrange(500)]
        )
    if rng.random() < 0.9:
        document["tags"] = [generate_value(rng, "tags", count) for _ in range(rng.randrange(5))]
    if rng.random() < 0.8:
        document["ev"] = [
            {"c": rng.randrange(4), "n": rng.randrange(500)} for _ in range(rng.randrange(4))
        ]
    return document


def generate_predicate(rng, count, fields):
    field = rng.choice(fields)

    def value():
        return generate_value(rng, field, count)

    kind = rng.randrange(14)
    if kind < 2:
        return {field: value()}
    if kind < 6:
        return {
            field: {
                "$in": [
                    value()
                    for _ in range(
                        rng.choice([2, 3, 30, 255, 300, 700, 3000, 30000 if field == "_id" else 5])
                    )
                ]
            }
        }
    if kind < 8:
        return {field: {rng.choice(["$gt", "$gte", "$lt", "$lte"]): value()}}
    if kind < 10:
        return {field: {rng.choice(["$gt", "$gte"]): value(), rng.choice(["$lt", "$lte"]): value()}}
    if kind == 10:
        return {
            field: rng.choice(
                [
                    {"$ne": value()},
                    {"$exists": rng.random() < 0.7},
                    {"$nin": [value(), value()]},
                    None,
                ]
            )
        }
    if kind == 11:
        return {
            field: {
                "$in": [value() for _ in range(rng.choice([3, 600]))],
                rng.choice(["$gt", "$lt", "$ne"]): value(),
            }
        }
    if kind == 12:
        return rng.choice(
            [
                {"w": Regex("^" + rng.choice(["a", "ab", "é", "a\x01", "ab?"]))},
                {"k": Regex("^k1")},
                {"k": {"$in": [Regex("^k2")] + [rng.randrange(2000) for _ in range(400)]}},
            ]
        )
    return rng.choice(
        [
            {"ev": {"$elemMatch": {"c": rng.randrange(4), "n": {"$gt": rng.randrange(500)}}}},
            {"tags": {"$elemMatch": {"$gt": 100, "$lt": rng.randrange(500)}}},
            {"tags": {"$all": [rng.randrange(500) for _ in range(rng.choice([1, 2]))]}},
        ]
    )


def generate_filter(rng, count, fields, depth=0):
    result = {}
    for _ in range(rng.choice([0, 1, 1, 1, 2, 2, 3]) if depth == 0 else rng.choice([1, 1, 2])):
        result.update(generate_predicate(rng, count, fields))
    if depth < 2 and rng.random() < (0.3 if depth == 0 else 0.1):
        if rng.random() < 0.3:
            names = rng.sample(fields, rng.choice([1, 2, 3]))
            result["$or"] = [
                {name: generate_value(rng, name, count) for name in names}
                for _ in range(rng.choice([20, 280]))
            ]
        else:
            result[rng.choice(["$or", "$or", "$or", "$and"])] = [
                generate_filter(rng, count, fields, depth + 1) for _ in range(rng.choice([2, 3]))
            ]
    return result


def normalize_value(value):
    if isinstance(value, Decimal128):
        value = float(value.to_decimal())
    if isinstance(value, (int, float)) and not isinstance(value, bool):
        return f"{float(value):.9g}"
    if isinstance(value, dict):
        return (
            "{" + ",".join(f"{name}:{normalize_value(item)}" for name, item in value.items()) + "}"
        )
    if isinstance(value, list):
        return "[" + ",".join(map(normalize_value, value)) + "]"
    return repr(value)


def compute_digest(collection):
    digest = hashlib.md5()
    for batch in collection.find_raw_batches().sort("_id"):
        digest.update(batch)
    return digest.hexdigest()


def move_ranges(name, seed, stop_event):
    rng = random.Random(seed)
    uuid = waybill.config.collections.find_one({"_id": name})["uuid"]
    while not stop_event.wait(0.7) and time.monotonic() < deadline + 60:
        chunk = rng.choice(list(waybill.config.chunks.find({"uuid": uuid})))
        try:
            waybill.admin.command(
                "moveRange", name, min=chunk["min"], max=chunk["max"], toShard=rng.choice(SHARDS)
            )
        except OperationFailure:
            pass


def run_seed(seed):
    rng = random.Random(seed)
    key = LAYOUTS[seed % len(LAYOUTS)]
    count = rng.choice([6000, 20000, 40000])
    subject, expected_collection = waybill.large[f"s{seed}"], reference.large[f"s{seed}"]
    subject.drop(), expected_collection.drop()
    key_fields = list(key or {"_id": 1})
    fields = FIELDS + key_fields * 4

    def shard_collection():
        waybill.admin.command("shardCollection", subject.full_name, key=key)
        if rng.random() < 0.5:
            # Above 64 crossed bounds, a router leaves the restriction to owned keys to the shards.
            first_name, first_kind = next(iter(key.items()))
            values = (
                range(-(2**63) + 2**50, 2**63, 2**56)
                if first_kind == "hashed"
                else range(
                    3,
                    count if first_name == "_id" else 700,
                    count // 150 if first_name == "_id" else 5,
                )
            )
            middles = [
                {**{name: MinKey() for name in key}, first_name: Int64(value)} for value in values
            ]
            waybill.admin.command("split", subject.full_name, middles=middles)
            for middle in rng.sample(middles, 25):
                waybill.admin.command(
                    "moveRange", subject.full_name, min=middle, toShard=rng.choice(SHARDS)
                )
        for _ in range(rng.choice([1, 4, 14])):
            middle = {
                name: Int64(rng.randrange(-(2**63), 2**63))
                if kind == "hashed"
                else generate_value(rng, name, count)
                for name, kind in key.items()
            }
            try:
                waybill.admin.command("split", subject.full_name, middle=middle)
                waybill.admin.command(
                    "moveRange", subject.full_name, min=middle, toShard=rng.choice(SHARDS)
                )
            except OperationFailure:
                pass

    is_sharded_first = rng.random() < 0.5
    if key and is_sharded_first:
        shard_collection()
    documents = [generate_document(rng, identifier, count) for identifier in range(count)]
    subject.insert_many(documents, ordered=False), expected_collection.insert_many(documents)
    index_keys, hints = [], [[("$natural", 1)], [("$natural", -1)], "_id_"]
    for position in range(rng.choice([0, 3, 6])):
        names = rng.sample(sorted(set(FIELDS)), rng.choice([1, 2, 2, 3]))
        if names == ["_id"]:
            continue
        index_key = [(name, rng.choice([1, 1, -1])) for name in names]
        if rng.random() < 0.25:
            index_key[0] = (names[0], "hashed")
        options = rng.choice(
            [{}, {}, {}, {"sparse": True}, {"partialFilterExpression": {"b": {"$gt": 100}}}]
        )
        try:
            subject.create_index(index_key, name=f"i{position}", **options)
        except OperationFailure:
            continue
        index_keys.append(
            [(name, 1 if direction == "hashed" else direction) for name, direction in index_key]
        )
        fields += names * 2
        hints += [] if options else [f"i{position}"] * 2
    if key and not is_sharded_first:
        shard_collection()
    stop_event = threading.Event()
    mover = threading.Thread(target=move_ranges, args=(subject.full_name, seed, stop_event))
    if key and rng.random() < 0.6:
        mover.start()
    difference_count = step = 0
    for step in range(120):
        if time.monotonic() > deadline:
            break
        query = generate_filter(rng, count, fields)
        sort = rng.choice(
            index_keys
            + [[(name, 1) for name in key_fields], [("_id", 1)], [(rng.choice(FIELDS), 1)]]
        )
        sort = sort[rng.choice([0, 0, len(sort) - 1]) :]
        sign = rng.choice([1, -1])
        sort = [(name, direction * sign) for name, direction in sort]
        total_sort = sort + ([] if "_id" in dict(sort) else [("_id", sort[0][1])])
        skip, limit = rng.choice([0, 0, 3, 300, 5000]), rng.choice([0, 0, 1, 7, 101, 600, 9000])
        batch_size = rng.choice([0, 0, 97, 2000])
        hint = rng.choice(hints) if rng.random() < 0.2 else None
        kind = rng.choice(
            [
                "set",
                "set",
                "sort",
                "sort",
                "sort_keys",
                "sort_keys",
                "limit",
                "count",
                "count",
                "distinct",
                "group",
                "top",
                "first",
                "update",
                "delete",
                "modify",
                "modify",
            ]
        )
        field, other = rng.choice(FIELDS), rng.choice(["b", "r", "a"])
        update = rng.choice(
            [
                {"$inc": {"z": 1}},
                {"$set": {other: rng.randrange(500)}},
                {"$unset": {other: 1}},
                {"$addToSet": {"tags": rng.randrange(500)}},
                {"$pull": {"tags": {"$lt": 60}}},
            ]
        )
        sort_projection = {name.split(".")[0]: 1 for name, _ in sort}
        is_scalar_sort = not {"tags", "ev", "m", "r", "s"} & set(sort_projection)

        def run_command(collection):
            options = {"hint": hint} if hint and collection is subject else {}
            options = {
                name: dict(value) if isinstance(value, list) else value
                for name, value in options.items()
            }
            find_hint = hint if options else None
            if kind == "set":
                return sorted(
                    row["_id"]
                    for row in collection.find(
                        query, {"_id": 1}, batch_size=batch_size, hint=find_hint
                    )
                )
            if kind == "sort_keys" and is_scalar_sort:
                cursor = collection.find(
                    query,
                    {"_id": 0, **sort_projection},
                    skip,
                    limit,
                    sort=sort,
                    batch_size=batch_size,
                    hint=find_hint,
                )
                return [normalize_value([row.get(name) for name, _ in sort]) for row in cursor]
            if kind in ("sort", "sort_keys"):
                return [
                    row["_id"]
                    for row in collection.find(
                        query,
                        {"_id": 1},
                        skip,
                        limit,
                        sort=total_sort,
                        batch_size=batch_size,
                        hint=find_hint,
                    )
                ]
            if kind == "limit":
                return len(
                    {
                        row["_id"]
                        for row in collection.find(
                            query, {"_id": 1}, skip, limit, batch_size=batch_size, hint=find_hint
                        )
                    }
                )
            if kind == "count":
                return (
                    collection.count_documents(query, **options),
                    collection.count_documents(query, skip=skip, limit=limit or 10**9, **options),
                    collection.database.command(
                        "count", collection.name, query=query, skip=skip, limit=limit, **options
                    )["n"],
                )
            if kind == "distinct":
                return sorted(map(normalize_value, collection.distinct(field, query)))
            if kind == "group":
                stages = [{"$match": query}, {"$unwind": "$tags"}][: 1 + step % 2] + [
                    {
                        "$group": {
                            "_id": "$" + field,
                            "n": {"$sum": 1},
                            "v": {"$avg": "$b"},
                            "l": {"$min": "$w"},
                            "h": {"$max": "$m"},
                            "u": {"$addToSet": "$a"},
                        }
                    },
                    {"$set": {"u": {"$size": "$u"}}},
                ]
                return sorted(
                    map(
                        normalize_value,
                        collection.aggregate(stages, batchSize=batch_size or 101, **options),
                    )
                )
            if kind == "top":
                stages = [
                    {"$match": query},
                    {"$set": {"y": 1}},
                    {"$sort": dict(total_sort)},
                    {"$skip": skip},
                    {"$limit": limit or 20000},
                    {"$project": {"_id": 1}},
                ]
                return [row["_id"] for row in collection.aggregate(stages, **options)]
            if kind == "first":
                stages = [
                    {"$match": query},
                    {"$sort": dict(total_sort)},
                    {"$group": {"_id": "$a", "f": {"$first": "$_id"}, "l": {"$last": "$_id"}}},
                ]
                return sorted(map(normalize_value, collection.aggregate(stages, **options)))
            if kind == "update":
                result = collection.update_many(query, update, **options)
                return result.matched_count, result.modified_count
            if kind == "delete":
                return collection.delete_many(
                    {"$and": [query, {"_id": {"$mod": [23, step % 23]}}]}
                    if step % 3
                    else {**query, "a": 1, "b": {"$lt": 100}},
                    **options,
                ).deleted_count
            return normalize_value(
                collection.find_one_and_update(
                    query, update, sort=total_sort, return_document=True, **options
                )
            )

        answers = []
        for collection in (expected_collection, subject):
            try:
                answers.append(run_command(collection))
            except OperationFailure as error:
                answers.append(f"error {error.code}")
        if answers[0] != answers[1]:
            difference_count += 1
            lengths = [len(answer) if isinstance(answer, list) else None for answer in answers]
            first = (
                next((pair for pair in zip(*answers, strict=False) if pair[0] != pair[1]), None)
                if None not in lengths
                else [str(a)[:200] for a in answers]
            )
            print(
                f"DIFFERENCE seed={seed} step={step} key={key} moves={mover.is_alive()} "
                f"{kind} sort={sort} skip={skip} limit={limit} hint={hint} "
                f"field={field} indexes={index_keys}\n  query={str(query)[:400]}\n  "
                f"lengths={lengths} first={first}",
                flush=True,
            )
            if kind in ("update", "delete", "modify") and "error 2" not in answers:
                break
    stop_event.set()
    if mover.is_alive():
        mover.join()
    if compute_digest(subject) != compute_digest(expected_collection):
        difference_count += 1
        print(f"DIFFERENCE seed={seed} final state", flush=True)
    print(
        f"seed={seed} key={key} count={count} steps={step + 1} differences={difference_count}",
        flush=True,
    )
    subject.drop(), expected_collection.drop()
    return difference_count


seed, total_count = int(sys.argv[3]), 0
while time.monotonic() < deadline:
    total_count += run_seed(seed)
    seed += 1
sys.exit(1 if total_count else 0)
