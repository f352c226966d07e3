"""Load and checker: random queries whose cursors meet splits, merges, moves and index builds
between their batches.

Usage: cursor_move_fuzz.py SEED SECONDS. An unsharded copy of the unchanging documents gives the
expected results.
"""

import itertools
import random
import sys
import time

from bson import Int64, MaxKey, MinKey
from harness import Cluster, run_case
from pymongo.errors import OperationFailure

generator = random.Random(int(sys.argv[1]))
SHARD_KEYS = [
    {"k": 1},
    {"k": "hashed"},
    {"k": 1, "j": 1},
    {"_id": 1},
    {"_id": "hashed"},
    {"k": 1, "_id": 1},
    {"j": 1, "k": "hashed"},
    {"s.k": 1},
    {"k": "hashed", "j": 1},
]
INDEXES = [
    ({"a": 1}, {}),
    ({"m": 1}, {}),
    ({"k": 1, "a": -1}, {}),
    ({"a": -1, "k": 1}, {}),
    ({"k": -1}, {}),
    ({"j": 1, "m": 1}, {}),
    ({"o": 1}, {"sparse": True}),
    ({"a": "hashed"}, {}),
    ({"k": 1, "m": 1}, {}),
    ({"j": 1}, {"partialFilterExpression": {"a": {"$gt": 5}}}),
    ({"_id": 1, "k": 1}, {}),
]
FIELDS = {"_id": 600, "k": 200, "j": 8, "a": 20, "m": 30, "o": 10, "s.k": 200}


def make_value(field):
    value = generator.randrange(FIELDS[field])
    if field == "_id" or generator.random() < 0.9:
        return value
    return generator.choice(
        [
            None,
            str(value),
            float(value),
            value + 0.5,
            "p" * 60 + str(value),
            {"x": value},
            MinKey(),
            MaxKey(),
        ]
    )


def make_document(index):
    document = {
        "_id": index,
        "k": make_value("k"),
        "j": make_value("j"),
        "a": make_value("a"),
        "s": {"k": make_value("k")},
    }
    document["m"] = (
        [make_value("m") for _ in range(generator.randrange(4))] if index > 300 else make_value("m")
    )
    if generator.random() < 0.5:
        document["o"] = make_value("o")
    if generator.random() < 0.03:
        del document["k"]
    return document


def make_filter(depth=0):
    if depth == 0 and generator.random() < 0.15:
        return {generator.choice(["$or", "$and"]): [make_filter(1) for _ in range(2)]}
    query = {}
    for field in generator.sample(list(FIELDS), generator.choice([0, 1, 1, 2])):
        size = generator.choice([5, 50, 700, 3000])
        query[field] = generator.choice(
            [
                {"$gte": make_value(field)},
                {"$lt": make_value(field)},
                {"$ne": make_value(field)},
                {"$eq": make_value(field)},
                {"$in": [make_value(field) for _ in range(size)]},
                {
                    "$in": [
                        value / 4 if value % 4 else value // 4
                        for value in generator.sample(range(-size, 2400 + size), size)
                    ]
                },
            ]
        )
    return query


def change_ranges(admin, config, shard_key):
    def make_bound():
        return {
            field: Int64(generator.randrange(-(2**63), 2**63))
            if kind == "hashed"
            else generator.randrange(FIELDS[field])
            for field, kind in shard_key.items()
        }

    action, shard = generator.random(), f"shard{generator.randrange(3)}"
    try:
        if action < 0.1:
            admin.command(
                "split",
                "test.sharded",
                middles=[make_bound() for _ in range(generator.choice([1, 5, 120]))],
            )
        elif action < 0.6:
            admin.command("moveRange", "test.sharded", min=make_bound(), toShard=shard)
        else:
            chunks = list(
                config.chunks.find(
                    {"uuid": config.collections.find_one({"_id": "test.sharded"})["uuid"]}
                )
            )
            run = generator.choice(
                [list(run) for _, run in itertools.groupby(chunks, lambda chunk: chunk["shard"])]
            )
            bounds = [run[0]["min"], run[-1]["max"]]
            admin.command(
                {"mergeChunks": "test.sharded", "bounds": bounds}
                if action < 0.63
                else {"moveChunk": "test.sharded", "bounds": bounds, "to": shard}
            )
    except OperationFailure as error:
        print("administration", error.code, error.details["errmsg"][:100])


def make_query(index_names):
    query, options = make_filter(), {}
    direction = generator.choice([1, -1])
    fields = generator.choice(
        [[], [], ["k"], ["k", "j"], ["a"], ["m"], ["j"], ["s.k"], ["a", "k"], ["_id"], ["k", "_id"]]
    )
    sort = {field: direction * (-1 if generator.random() < 0.1 else 1) for field in fields}
    is_total = "_id" in sort
    if generator.random() < 0.25:
        options["hint"] = generator.choice(index_names)
    skip, limit = (
        (generator.choice([0, 0, 7]), generator.choice([0, 0, 40, 200])) if is_total else (0, 0)
    )
    batch_size = generator.choice([3, 10, 40, 101])
    if generator.random() < 0.7:
        projection = generator.choice([None, {"_id": 1, "k": 1, "j": 1, "a": 1, "m": 1, "s": 1}])
        return (
            (query, sort, options, skip, limit),
            sort,
            lambda collection: collection.find(
                query,
                projection,
                skip,
                limit,
                sort=list(sort.items()) or None,
                batch_size=batch_size,
                **options,
            ),
        )
    stages = (
        [{"$match": query}]
        + [{"$sort": sort}] * bool(sort)
        + [{"$skip": skip}] * bool(skip)
        + [{"$limit": limit}] * bool(limit)
    )
    stages += generator.choice(
        [[], [{"$addFields": {"x": "$a"}}], [{"$unwind": "$m"}]] if "m" not in sort else [[]]
    )
    return (
        (stages, options),
        sort,
        lambda collection: collection.aggregate(stages, batchSize=batch_size, **options),
    )


def get_sort_values(document, sort):
    values = [
        document["s"]["k"] if field == "s.k" else document.get(field)
        for field in sort
        if field != "m"
    ]
    return (
        [repr(float(value) if isinstance(value, int) else value) for value in values]
        if "m" not in sort
        else None
    )


def run_queries():
    failure_count = query_count = 0
    deadline = time.monotonic() + int(sys.argv[2])
    with Cluster(3, 2, balancer_enabled="false") as cluster:
        reader, operator = cluster.connect(0), cluster.connect(1)
        while time.monotonic() < deadline:
            operator.drop_database("test")
            shard_key, documents = (
                generator.choice(SHARD_KEYS),
                [make_document(index) for index in range(FIELDS["_id"])],
            )
            operator.admin.command("shardCollection", "test.sharded", key=shard_key)
            indexes = [
                {"key": key, "name": f"i{number}", **options}
                for number, (key, options) in enumerate(generator.sample(INDEXES, 4))
            ]
            for name in ("sharded", "plain"):
                operator.test[name].insert_many(documents)
                operator.test.command("createIndexes", name, indexes=indexes)
            for _ in range(60):
                description, sort, open_cursor = make_query(
                    [index["name"] for index in indexes] + ["_id_"]
                )
                try:
                    expected = list(open_cursor(reader.test.plain))
                except OperationFailure:
                    continue
                found, probability = [], min(0.3, 4 / (len(expected) + 1))
                try:
                    for document in open_cursor(reader.test.sharded):
                        found.append(document)
                        while generator.random() < probability:
                            change_ranges(operator.admin, operator.config, shard_key)
                except OperationFailure as error:
                    found = [{"_id": -1, "s": {"k": 0}, "error": str(error)}]
                query_count += 1
                is_same_set = sorted(document["_id"] for document in found) == sorted(
                    document["_id"] for document in expected
                )
                # A sparse or partial index is chosen only for queries that it covers, and a hint
                # applies to both collections.
                if not is_same_set or [get_sort_values(row, sort) for row in found] != [
                    get_sort_values(row, sort) for row in expected
                ]:
                    failure_count += 1
                    print(
                        (
                            f"key={shard_key} same_set={is_same_set} found={len(found)} "
                            f"expected={len(expected)} sort={sort} {found[:1]} {indexes}\n   "
                            f"{str(description)[:200]} ... {str(description)[-150:]}"
                        ),
                        flush=True,
                    )
    print(f"{query_count} queries")
    return f"{failure_count} queries differ" if failure_count else None


run_case(run_queries)
