"""Q5, Q15, G1: a statement has the same effect through a view and with a global index.

Each statement runs on a sharded collection with local indexes, whose answer is the expected one. It
then runs on a copy with global indexes, through views of both, and all that again in a transaction.
The answer of a write includes the documents and the change events that it leaves.
Add a statement here when a rule of the plain path changes. --control repeats only the plain path.
"""

from functools import partial

from harness import IS_CONTROL, Cluster, run_case
from pymongo import ReturnDocument
from pymongo.errors import OperationFailure

CASE_INSENSITIVE = {"locale": "en", "strength": 2}
INDEXES = {
    "customer": ([("customer", 1), ("kg", -1)], {}),
    "sparse": ([("claim", 1)], {"sparse": True}),
    "partial": ([("depot", 1)], {"partialFilterExpression": {"is_closed": True}}),
    "unique": ([("label", 1)], {"sparse": True}),
    "multikey": ([("tags", 1)], {"sparse": True}),
}
HINTS = [None, *INDEXES, "_id_", "absent", [("claim", 1)], [("$natural", 1)]]
FILTERS = [
    {},
    {"_id": 20},
    {"_id": {"$in": [1, 2, 20]}},
    {"customer": "Ann"},
    {"customer": {"$in": ["ann", "Bob"]}, "kg": {"$gt": 3}},
    {"claim": 2},
    {"claim": None},
    {"depot": 1},
    {"depot": 1, "is_closed": True},
    {"tags": {"$in": [0, 1]}},
    {"$or": [{"claim": 1}, {"customer": "Bob"}]},
    {"customer": "Ann", "$expr": {"$divide": [1, 0]}},
    {"customer": "Ann", "kg": {"$unknown": 1}},
]
WRITE_FILTERS = [{}, {"_id": 20}, {"customer": "Ann"}, {"depot": 1}, {"claim": 2}]
WRITE_HINTS = [None, "customer", "sparse", "partial", "absent"]
CHANGE = {"$inc": {"version": 1}}


def make_documents():
    for key in range(40):
        document = {"_id": key, "customer": ["Ann", "ann", "Bob"][key % 3], "kg": key}
        document |= {"depot": key % 2, "is_closed": key < 10}
        if key < 8:
            document |= {"claim": key or None, "label": f"L{key}", "tags": list(range(key % 4))}
        yield document


def sort_by_id(documents):
    return sorted(documents, key=lambda document: document["_id"])


def find_all(collection, query, session, **options):
    # Small batches make each shard continue its scan.
    return sort_by_id(collection.find(query, session=session, batch_size=3, **options))


def find_page(collection, query, session, **options):
    options |= {"projection": {"kg": 1}, "sort": [("kg", -1)], "skip": 1, "limit": 3}
    return list(collection.find(query, session=session, **options))


def count_matches(collection, query, session, **options):
    return collection.count_documents(query, session=session, **options)


def sum_by_depot(collection, query, session, **options):
    pipeline = [{"$match": query}, {"$group": {"_id": "$depot", "kg": {"$sum": "$kg"}}}]
    return sort_by_id(collection.aggregate(pipeline, session=session, **options))


def list_weights(collection, query, session, **options):
    return sorted(collection.distinct("kg", query, session=session, **options))


def join_matches(collection, query, session, **options):
    lookup = {"from": collection.name, "localField": "names", "foreignField": "customer"}
    pipeline = [
        {"$lookup": {**lookup, "as": "equal"}},
        {"$lookup": {"from": collection.name, "pipeline": [{"$match": query}], "as": "matches"}},
    ]
    order = collection.database.orders.aggregate(pipeline, session=session, **options).next()
    return sort_by_id(order["equal"]), sort_by_id(order["matches"])


def update_all(collection, query, session, **options):
    return collection.update_many(query, CHANGE, session=session, **options).matched_count


def delete_all(collection, query, session, **options):
    return collection.delete_many(query, session=session, **options).deleted_count


def update_heaviest(collection, query, session, **options):
    options |= {"sort": [("kg", -1)], "return_document": ReturnDocument.AFTER}
    return collection.find_one_and_update(query, CHANGE, session=session, **options)


def violate_validator(collection, query, session, **options):
    change = {"$set": {"kg": -1}}
    return collection.update_one(query, change, session=session, **options).matched_count


def list_statements(functions, filters, hints, collation):
    return [
        partial(function, query=query, **collation, **({"hint": hint} if hint else {}))
        for function in functions
        for query in filters
        for hint in hints
    ]


def run_statement(statement, collection, uses_transaction):
    try:
        if not uses_transaction:
            return statement(collection, session=None)
        with collection.database.client.start_session() as session:
            return session.with_transaction(lambda _: statement(collection, session=session))
    except OperationFailure as error:
        return f"error {error.code}"


def run_write(statement, collection, uses_transaction):
    """Returns the reply and the documents, and restores those."""
    reply = run_statement(statement, collection, uses_transaction)
    documents = sort_by_id(collection.find())
    for original in make_documents():
        if original not in documents:
            collection.replace_one({"_id": original["_id"]}, original, upsert=True)
    return reply, documents


def read_events(collection, token):
    """Returns the events before the insert of the `_id` "end", by document."""
    events = {}
    with collection.watch(resume_after=token) as stream:
        while (event := stream.next())["documentKey"]["_id"] != "end":
            description = event["operationType"], event.get("updateDescription")
            events.setdefault(event["documentKey"]["_id"], []).append(description)
    return events


def create_collection(database, name, is_global):
    collection = database.create_collection(name, validator={"kg": {"$gte": 0}})
    database.client.admin.command("shardCollection", collection.full_name, key={"_id": "hashed"})
    collection.insert_many(make_documents())
    for index_name, (key, options) in INDEXES.items():
        if is_global:
            options = {**options, "global": True, "unique": index_name == "unique"}
        collection.create_index(key, name=index_name, **options)
    for suffix, collation in [("view", {}), ("collated_view", {"collation": CASE_INSENSITIVE})]:
        database.create_collection(f"{name}_{suffix}", viewOn=name, pipeline=[], **collation)
    database.create_collection(
        f"{name}_nested_view", viewOn=f"{name}_view", pipeline=[{"$unset": "absent"}]
    )
    return collection


def compare_answers(run, statements, collections):
    for statement in statements:
        expected = run(statement, collections[0], False)
        for collection in collections[:1] if IS_CONTROL else collections:
            for uses_transaction in [False] if IS_CONTROL else [False, True]:
                if (actual := run(statement, collection, uses_transaction)) != expected:
                    yield (
                        f"{statement.func.__name__}({statement.keywords}) on {collection.name}, "
                        f"{uses_transaction=}: {str(actual)[:80]} instead of {str(expected)[:80]}"
                    )


def compare_reads(database):
    hinted_reads = [find_all, find_page, count_matches, sum_by_depot]
    for collation, suffixes in [
        ({}, ["", "_view", "_nested_view"]),
        ({"collation": CASE_INSENSITIVE}, ["", "_collated_view"]),
    ]:
        hints = [None, "sparse", "customer"] if collation else HINTS
        statements = list_statements(hinted_reads, FILTERS, hints, collation)
        statements += list_statements([list_weights, join_matches], FILTERS, [None], collation)
        names = [name + suffix for suffix in suffixes for name in ["local", "global"]]
        yield from compare_answers(run_statement, statements, [database[name] for name in names])


def compare_writes(collections):
    writes = [update_all, delete_all, update_heaviest, violate_validator]
    statements = list_statements(writes, WRITE_FILTERS, WRITE_HINTS, {})
    statements += list_statements(writes, WRITE_FILTERS, [None], {"collation": CASE_INSENSITIVE})
    with collections[0].watch() as stream:
        token = stream.resume_token
    for statement in statements:
        yield from compare_answers(run_write, [statement], collections)
        # compare_answers has run it once more on the first.
        run_write(statement, collections[1], False)
    for collection in collections:
        collection.insert_one({"_id": "end", "kg": 0})
    expected, actual = (read_events(collection, token) for collection in collections)
    if not expected or (actual != expected and not IS_CONTROL):
        yield "the change events differ"


def compare_paths():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        database = cluster.connect().ravelo
        database.orders.insert_one({"names": ["Ann", "Bob"]})
        collections = [
            create_collection(database, name, name == "global") for name in ["local", "global"]
        ]
        differences = [*compare_reads(database), *compare_writes(collections)]
        return differences and "\n  ".join([f"{len(differences)} differ", *differences[:40]])


run_case(compare_paths)
