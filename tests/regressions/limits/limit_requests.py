"""Requests at the limits of docs/limits.md and docs/transactions.md, in groups."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from bson import Regex
from pymongo import DeleteOne, IndexModel, InsertOne, UpdateOne
from pymongo.errors import OperationFailure

WRITE_CONFLICT = 112
MAX_DOCUMENT_BYTES = 16 * 2**20
# The entries of one document with this many elements take nearly 16 MiB.
ELEMENT_COUNT = 430_000
TRANSACTION_DOCUMENT_COUNT = 10_000
# Its compilation takes about twice the election timeout.
SLOW_PATTERN = "(?i)" + "[\u0100-\U0010ffff]" * 100
SLOW_FILTER = {"text": Regex(SLOW_PATTERN)}
SLOW_EXPRESSION = {"$regexMatch": {"input": "$text", "regex": SLOW_PATTERN}}


@dataclass
class Request:
    name: str
    # Takes the empty collection.
    set_up: Callable
    # Takes the collection and a session.
    send: Callable
    is_transactional: bool = True
    refusal_codes: tuple = ()


GROUPS = defaultdict(list)


def add_request(group, *arguments, **options):
    GROUPS[group].append(Request(*arguments, **options))


def shard_collection(items, _):
    items.database.client.admin.command("shardCollection", items.full_name, key={"_id": "hashed"})


def fill_with(make_documents=list, indexes=(), **options):
    """Returns a Request.set_up. `options` are those of collMod."""

    def set_up(items):
        if options:
            items.database.command("collMod", items.name, **options)
        if any(index.document.get("global") for index in indexes):
            shard_collection(items, None)
        if indexes:
            items.create_indexes(list(indexes))
        if documents := make_documents():
            items.insert_many(documents)

    return set_up


def insert_all(make_documents):
    return lambda items, session: items.insert_many(make_documents(), session=session)


def update_all(update, query=None, **options):
    return lambda items, session: items.update_many(query or {}, update, session=session, **options)


def delete_all(query=None):
    return lambda items, session: items.delete_many(query or {}, session=session)


def find_all(query, projection=None, **options):
    return lambda items, session: list(items.find(query, projection, session=session, **options))


def aggregate_all(*stages):
    return lambda items, session: list(items.aggregate(list(stages), session=session))


def make_arrays(document_count, element_count, first_value=0):
    return lambda: [
        {
            "_id": key,
            "tags": [first_value + key + index * document_count for index in range(element_count)],
        }
        for key in range(document_count)
    ]


def add_index_requests(group, index, document_count, element_count):
    """Inserts, replaces, reads from a snapshot and deletes indexed arrays."""
    documents = make_arrays(document_count, element_count)
    full = fill_with(documents, index)
    shift = {"$map": {"input": "$tags", "in": {"$add": ["$$this", 10**6]}}}
    half_full = fill_with(make_arrays(document_count, element_count // 2), index)

    def scan_previous_versions(items, _):
        with items.database.client.start_session(snapshot=True) as snapshot:
            items.find_one({"_id": 0}, {"_id": 1}, session=snapshot)
            items.delete_many({})
            assert items.find_one({"tags": 0}, {"_id": 1}, session=snapshot) == {"_id": 0}

    add_request(group, "insert", fill_with(indexes=index), insert_all(documents))
    add_request(group, "update", half_full, update_all([{"$set": {"tags": shift}}]))
    add_request(group, "delete", full, delete_all())
    add_request(group, "snapshot", full, scan_previous_versions, is_transactional=False)


for is_unique, suffix in [(False, ""), (True, "_unique")]:
    tag_index = [IndexModel("tags", unique=is_unique)]
    add_index_requests(f"long_array{suffix}", tag_index, 1, ELEMENT_COUNT)
    add_index_requests(f"many_arrays{suffix}", tag_index, 9000, 66)
add_request(
    "long_array",
    "replace",
    fill_with(make_arrays(1, ELEMENT_COUNT - 20_000), [IndexModel("tags")]),
    update_all({"$set": make_arrays(1, ELEMENT_COUNT - 20_000, first_value=10**6)()[0]}),
    refusal_codes=(257,),
)
add_index_requests(
    "many_indexes", [IndexModel([("tags", 1), (f"f{index}", 1)]) for index in range(63)], 1, 1500
)
add_index_requests(
    "global_indexes",
    [IndexModel([("tags", 1), (f"f{index}", 1)], **{"global": True}) for index in range(60)],
    1,
    1000,
)
add_index_requests("global_arrays", [IndexModel("tags", **{"global": True})], 200, 1000)


def interleave_transactions(items, _):
    """A large transaction reads its own index entries, and ends while another holds locks."""
    client = items.database.client
    with client.start_session() as small, client.start_session() as large:
        small.start_transaction()
        items.insert_one({"_id": 1, "tags": [-1]}, session=small)
        with large.start_transaction():
            items.insert_one({"_id": 0, "tags": list(range(40_000))}, session=large)
            items.update_one(
                {"_id": 0}, {"$set": {"tags": list(range(20_000, 60_000))}}, session=large
            )
            assert items.count_documents({"tags": 0}, session=large) == 0
            assert items.count_documents({"tags": 59_999}, session=large) == 1
            items.insert_one({"_id": 2, "tags": [0]}, session=large)
        with large.start_transaction():
            try:
                items.insert_one({"_id": 3, "tags": [-1]}, session=large)
                raise AssertionError("the small transaction has lost its lock")
            except OperationFailure as error:
                large.abort_transaction()
                if error.code != WRITE_CONFLICT:
                    raise
        small.commit_transaction()
    assert sorted(items.distinct("_id", {"tags": {"$in": [-1, 0, 20_000]}})) == [0, 1, 2]


add_request(
    "many_indexes",
    "interleaved",
    fill_with(indexes=[IndexModel("tags", unique=True)]),
    interleave_transactions,
    is_transactional=False,
)


def make_large_document():
    return [{"_id": 0, "text": "x" * (MAX_DOCUMENT_BYTES - 1000)}]


def make_wide_document():
    return [{"_id": 0, **{f"f{index}": index for index in range(1_000_000)}}]


def make_small_documents():
    return [{"_id": key, "text": "x" * 3000} for key in range(TRANSACTION_DOCUMENT_COUNT)]


def make_long_keys():
    return [{"_id": f"{key:016000}"} for key in range(1000)]


for name, make_documents in [
    ("large", make_large_document),
    ("wide", make_wide_document),
    ("many", make_small_documents),
    ("long_keys", make_long_keys),
]:
    add_request("documents", f"insert_{name}", fill_with(), insert_all(make_documents))
    add_request(
        "documents", f"update_{name}", fill_with(make_documents), update_all({"$inc": {"n": 1}})
    )
    add_request("documents", f"delete_{name}", fill_with(make_documents), delete_all())


def write_in_bulk(make_operation):
    return lambda items, session: items.bulk_write(
        [
            make_operation(key)
            for key in range(TRANSACTION_DOCUMENT_COUNT if session.in_transaction else 100_000)
        ],
        ordered=False,
        session=session,
    )


def make_short_documents():
    return [{"_id": key, "text": "x", "tags": ["x"], "n": key} for key in range(3)]


SHORT = fill_with(make_short_documents, [IndexModel("n")])
NESTED_UNIONS = []
for _ in range(19):
    nested = {"$unionWith": {"coll": "items", "pipeline": NESTED_UNIONS}}
    NESTED_UNIONS = [nested, *[{"$unionWith": "items"}] * 990]
PATHS = {f"f{index}": 1 for index in range(9999)}
LONG_LIST = {"$in": list(range(300_000))}
for name, send in {
    "inserts": write_in_bulk(lambda key: InsertOne({"_id": key + 3})),
    "upserts": write_in_bulk(lambda key: UpdateOne({"_id": key}, {"$inc": {"n": 1}}, upsert=True)),
    "deletes": write_in_bulk(lambda key: DeleteOne({"_id": key})),
    "update_paths": update_all({"$set": PATHS}),
    "projection_paths": find_all({}, PATHS),
}.items():
    add_request("statements", name, SHORT, send)
for name, send in {
    "key_list": find_all({"_id": LONG_LIST}),
    "index_list": find_all({"n": LONG_LIST}),
    "update_by_key_list": update_all({"$inc": {"m": 1}}, {"_id": LONG_LIST}),
    "delete_by_index_list": delete_all({"n": LONG_LIST}),
    "branches": find_all({"$or": [{"n": key, "m": key} for key in range(100_000)]}),
}.items():
    add_request("filters", name, SHORT, send)
for name, send in {
    "stages": aggregate_all(*[{"$set": {"n": {"$add": ["$n", 1]}}}] * 1000),
    "unions": aggregate_all(*[{"$unionWith": "items"}] * 1000),
    "nested_unions": aggregate_all(*NESTED_UNIONS, {"$count": "n"}),
}.items():
    add_request("pipelines", name, SHORT, send)

JOIN = {"from": "items", "as": "rows"}
GRAPH = {**JOIN, "startWith": "$n", "connectFromField": "n", "connectToField": "n"}
for name, send in {
    "find": find_all(SLOW_FILTER),
    "find_by_key": find_all({"_id": 0, **SLOW_FILTER}),
    "find_by_index": find_all({"n": 0, **SLOW_FILTER}, sort=[("text", 1)]),
    "schema": find_all({"$jsonSchema": {"properties": {"text": {"pattern": SLOW_PATTERN}}}}),
    "projection": find_all({"_id": 0}, {"is_match": SLOW_EXPRESSION}),
    "element_projection": find_all({}, {"tags": {"$elemMatch": SLOW_FILTER}}),
    "distinct": lambda items, session: items.distinct("n", SLOW_FILTER, session=session),
    "match": aggregate_all({"$match": SLOW_FILTER}, {"$count": "n"}),
    "router_match": aggregate_all({"$limit": 2}, {"$match": SLOW_FILTER}),
    "lookup": aggregate_all({"$lookup": {**JOIN, "pipeline": [{"$match": SLOW_FILTER}]}}),
    "graph": aggregate_all(
        {"$limit": 1}, {"$graphLookup": {**GRAPH, "restrictSearchWithMatch": SLOW_FILTER}}
    ),
    "facet": aggregate_all({"$facet": {"rows": [{"$match": SLOW_FILTER}]}}),
}.items():
    add_request("regex_reads", name, SHORT, send)
for name, send in {
    "update": update_all({"$inc": {"m": 1}}, SLOW_FILTER),
    "update_by_key": lambda items, session: items.update_one(
        {"_id": 0, **SLOW_FILTER}, {"$inc": {"m": 1}}, session=session
    ),
    "find_and_modify": lambda items, session: items.find_one_and_update(
        SLOW_FILTER, {"$inc": {"m": 1}}, sort=[("n", 1)], session=session
    ),
    "upsert": update_all({"$inc": {"m": 1}}, {"_id": 5, **SLOW_FILTER}, upsert=True),
    "pull": update_all({"$pull": {"tags": SLOW_FILTER["text"]}}),
    "array_filter": update_all(
        {"$set": {"tags.$[text]": 1}}, {"_id": 0}, array_filters=[SLOW_FILTER]
    ),
    "pipeline": update_all([{"$set": {"is_match": SLOW_EXPRESSION}}], {"_id": 0}),
    "delete": delete_all(SLOW_FILTER),
}.items():
    add_request("regex_writes", name, SHORT, send)


def run_command(name, **fields):
    return lambda items, _: items.database.command(name, items.name, **fields)


def read_slow_view(items, _):
    items.database.create_collection("view", viewOn=items.name, pipeline=[{"$match": SLOW_FILTER}])
    items.database.view.find_one()


def watch_changes(items, _):
    with items.watch([{"$match": SLOW_FILTER}], max_await_time_ms=10) as stream:
        items.insert_one({})
        stream.try_next()


SLOW_VALIDATOR = {"$nor": [SLOW_FILTER]}
VALIDATED = fill_with(make_short_documents, validator=SLOW_VALIDATOR)
add_request(
    "definitions",
    "validated_write",
    fill_with(validator=SLOW_VALIDATOR),
    insert_all(make_short_documents),
)
for name, set_up, send in [
    ("validator", SHORT, run_command("collMod", validator=SLOW_VALIDATOR)),
    ("validated_index", VALIDATED, lambda items, _: items.create_index("n")),
    ("validated_rename", VALIDATED, lambda items, _: items.rename("renamed")),
    ("validated_sharding", VALIDATED, shard_collection),
    ("view", SHORT, read_slow_view),
    ("stream", SHORT, watch_changes),
    (
        "list_collections",
        SHORT,
        lambda items, _: list(items.database.list_collections(filter=SLOW_FILTER)),
    ),
    (
        "list_databases",
        SHORT,
        lambda items, _: items.database.client.admin.command("listDatabases", filter=SLOW_FILTER),
    ),
    (
        "current_operations",
        SHORT,
        lambda items, _: items.database.client.admin.command("currentOp", **SLOW_FILTER),
    ),
]:
    add_request("definitions", name, set_up, send, is_transactional=False)
add_request(
    "definitions",
    "partial_filter",
    SHORT,
    lambda items, _: items.create_index("m", partialFilterExpression=SLOW_FILTER),
    is_transactional=False,
    refusal_codes=(67,),
)

# Each specification has nearly 64 KiB.
PARTIAL_INDEXES = [
    IndexModel(
        [(f"f{index}", 1)],
        partialFilterExpression={"text": {"$in": [str(value) for value in range(3900)]}},
        collation={"locale": "fr"},
    )
    for index in range(62)
]
PARTIAL = fill_with(make_short_documents, PARTIAL_INDEXES)
for name, set_up, send in [
    ("create", fill_with(), lambda items, _: items.create_indexes(PARTIAL_INDEXES)),
    ("add", PARTIAL, lambda items, _: items.create_index("n")),
    ("shard", PARTIAL, shard_collection),
]:
    add_request("partial_indexes", name, set_up, send, is_transactional=False)
