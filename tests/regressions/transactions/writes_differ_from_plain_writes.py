"""Promises S2, S3 and U1: writes in a transaction have the results, the change events and the
effect of the same writes outside one.

Each sequence of write commands runs plainly on one collection, and as one transaction on its twin.
Both are on two shards. The sequences are the cases below and seeded random ones. A stream is also
resumed after every event of the transactions of those cases.
"""

import random

from harness import Cluster, run_case
from transaction_support import spread_collection

RANGE_WIDTH = 100
SEED = 1
RANDOM_SEQUENCE_COUNT = 60
END_ID = -1
KEYS = [1, 2, 3, 101, 102, 103]


def make_document(key, **fields):
    address = {"city": "Oslo", "street": "Storgata 1"}
    return {
        "_id": key,
        "count": 0,
        "name": f"Name{key}",
        "address": address,
        "stops": [1, 2, 3],
        **fields,
    }


def insert(*documents, **options):
    return {"insert": None, "documents": list(documents), **options}


def update(query, change, **options):
    query = query if isinstance(query, dict) else {"_id": query}
    return {"update": None, "updates": [{"q": query, "u": change, **options}]}


def delete(query, limit=1, **options):
    query = query if isinstance(query, dict) else {"_id": query}
    return {"delete": None, "deletes": [{"q": query, "limit": limit, **options}]}


def find_and_modify(query, **options):
    return {"findAndModify": None, "query": query, **options}


def join(first, *others):
    """Returns one command with the statements of all."""
    name = "updates" if "updates" in first else "deletes"
    return {**first, name: [each for command in (first, *others) for each in command[name]]}


CHANGES = [
    {"$inc": {"count": 1}},
    {"$inc": {"count": -1}},
    {"$inc": {"count": 0}},
    {"$set": {"address": {"city": "Oslo", "street": "Storgata 2"}}},
    {"$set": {"address.city": "Bergen", "stops": [1, 2, 3, 4]}},
    {"$unset": {"name": 1}},
    {"$rename": {"address": "origin"}},
    {"$max": {"address": {"city": "Oslo", "street": "Z"}}},
    {"$push": {"stops": 9}},
    {"$push": {"stops": {"$each": [0], "$position": 0}}},
    {"$addToSet": {"stops": 7}},
    {"$pull": {"stops": 2}},
    {"$pop": {"stops": 1}},
    [{"$set": {"total": {"$add": ["$count", 1]}}}],
    [{"$replaceWith": {"_id": "$_id", "stops": "$stops", "count": "$count"}}],
    {"count": 5, "stops": [5]},
]
FIRST_SHARD = {"_id": {"$lt": RANGE_WIDTH, "$gt": 0}}
CASE_INSENSITIVE = {"locale": "en", "strength": 2}
CASES = [
    *([update(key, change)] for change in CHANGES for key in (1, 101)),
    [update(key, change) for change in CHANGES for key in (1, 101)],
    [update(1, {"$inc": {"stops.$[]": 1}}), update(101, {"$inc": {"stops.$[]": 1}})],
    [update(1, {"$set": {"stops.$[stop]": 0}}, arrayFilters=[{"stop": {"$gt": 1}}])],
    [update({"_id": 1, "stops": 2}, {"$set": {"stops.$": 8}})],
    [insert({"_id": 4}), delete(4)],
    [insert({"_id": 104}), delete(104), insert({"_id": 4}), delete(4), insert({"_id": 4})],
    [delete(101), insert({"_id": 4}), delete(1), insert({"_id": 104})],
    [insert({"_id": 104}, {"_id": 4}, {"_id": 105}, {"_id": 5})],
    [join(*(update(key, {"$inc": {"count": 1}}) for key in (101, 1, 101, 2, 1)))],
    [join(delete(102), delete(2), delete(101))],
    [update(4, {"$setOnInsert": {"name": "new"}, "$inc": {"count": 1}}, upsert=True)] * 2,
    [update(2, CHANGES[0]), update(FIRST_SHARD, CHANGES[3], multi=True), delete(FIRST_SHARD, 0)],
    [update({"name": "name102"}, CHANGES[0], collation=CASE_INSENSITIVE)],
    [delete({"name": "NAME2"}, collation=CASE_INSENSITIVE)],
    [update(1, {"$set": {"flag": 1}}), delete({}, 0, hint="flag_1")],
    [{**update(1, [{"$set": {"count": "$$amount"}}]), "let": {"amount": 7}}],
    [find_and_modify({}, sort={"_id": -1}, update=CHANGES[3], new=True, fields={"address": 1})],
    [find_and_modify({"count": 0}, sort={"name": 1}, remove=True)] * 2,
    [find_and_modify({"_id": 104}, update=CHANGES[0], upsert=True, new=True)],
    [insert({"_id": 4, "count": "text"}, bypassDocumentValidation=True)],
    # These are logged as patches and in fragments.
    [insert(make_document(key, pad="x" * 400_000)) for key in (4, 104)]
    + [update(key, change) for change in CHANGES[:5] for key in (4, 104)],
    [update(key, {"$set": {"pad": letter * 400_000}}) for letter in "xy" for key in (101, 1)],
    # Each of these fails.
    [insert({"_id": 1})],
    [insert({"_id": 4, "count": "text"})],
    [update(1, {"$set": {"count": "text"}})],
    [update(1, {"$inc": {"name": 1}})],
    [update(1, {"$set": {"_id": 9}})],
    [update(1, {"$unknown": {"count": 1}})],
    [update(1, CHANGES[0], hint="absent")],
    [update({"count": 9}, CHANGES[0], upsert=True)],
    [delete({"$unknown": 1})],
    [find_and_modify({"_id": 101}, update={"$push": {"name": 1}})],
]


def generate_sequence(generator):
    def generate_command():
        key, draw = generator.choice(KEYS), generator.random()
        if draw < 0.15:
            return delete(key)
        if draw < 0.3:
            return update(key, make_document(key), upsert=True)
        if draw < 0.4:
            return update(FIRST_SHARD, generator.choice(CHANGES[:5]), multi=True)
        return update(key, generator.choice(CHANGES))

    return [generate_command() for _ in range(generator.randint(2, 12))]


def run_command(collection, command, session):
    command = {**command, next(iter(command)): collection.name}
    reply = collection.database.command(command, session=session, check=False)
    result = {
        name: reply.get(name) for name in ("n", "nModified", "upserted", "value", "lastErrorObject")
    }
    return {**result, "code": reply.get("writeErrors", [reply])[0].get("code")}


def describe_event(event):
    names = ("operationType", "documentKey", "fullDocument", "updateDescription")
    return {name: event.get(name) for name in names}


def run_sequence(collection, stream, commands, is_transaction):
    """Returns the events, and what must be equal for both collections."""
    collection.delete_many({})
    collection.insert_many(map(make_document, KEYS))
    with collection.database.client.start_session() as session:
        collection.insert_one({"_id": END_ID - 1}, session=session)
        if is_transaction:
            session.start_transaction()
        results = [run_command(collection, command, session) for command in commands]
        if is_transaction:
            session.abort_transaction() if results[-1]["code"] else session.commit_transaction()
        collection.insert_one({"_id": END_ID}, session=session)
    events = []
    for event in stream:
        if event["operationType"] == "insert" and event["documentKey"]["_id"] == END_ID:
            break
        events.append(event)
        if event["operationType"] == "insert" and event["documentKey"]["_id"] == END_ID - 1:
            events.clear()
    return events, {
        "results": results,
        "events": list(map(describe_event, events)),
        "documents": list(collection.find().sort("_id")),
        "indexed documents": list(collection.find().hint("stops_1").sort("_id")),
        "count": collection.estimated_document_count(),
    }


def check_tokens(collection, events):
    tokens = [event["_id"] for event in events]
    if [token["_data"] for token in tokens] != sorted({token["_data"] for token in tokens}):
        return "the resume tokens do not ascend"
    for token, successor in zip(tokens, tokens[1:], strict=False):
        with collection.watch(resume_after=token) as stream:
            if next(stream)["_id"] != successor:
                return f"a stream that resumes after {token} does not continue with {successor}"
    return None


def compare_writes():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        twins = [
            client.app.create_collection(name, validator={"count": {"$not": {"$type": "string"}}})
            for name in ("plain", "transactional")
        ]
        for collection in twins:
            spread_collection(client, collection, 2, RANGE_WIDTH)
            collection.create_index("stops")
            collection.create_index("flag", sparse=True)
        streams = [collection.watch() for collection in twins]
        generator = random.Random(SEED)
        sequences = CASES + [generate_sequence(generator) for _ in range(RANDOM_SEQUENCE_COUNT)]
        violations = []
        for index, commands in enumerate(sequences):
            _, expected = run_sequence(twins[0], streams[0], commands, is_transaction=False)
            events, actual = run_sequence(twins[1], streams[1], commands, is_transaction=True)
            violations += [
                f"{str(commands):.300}: {name}={str(actual[name]):.600}, expected {str(value):.600}"
                for name, value in expected.items()
                if actual[name] != value
            ]
            if index < len(CASES) and (violation := check_tokens(twins[1], events)):
                violations.append(violation)
        if violations:
            return f"{len(violations)} differences:\n" + "\n".join(violations[:8])
        return None


run_case(compare_writes)
