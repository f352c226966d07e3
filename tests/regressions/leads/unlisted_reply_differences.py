"""Events and replies that differ from MongoDB 7.0.34's, although the manual lists no such
difference (Q1).

Usage: unlisted_reply_differences.py [admin|rename|subdocument|key_value] [--control]
[--reference=PORT]

admin: a cluster stream reports an insert into admin.notes. Expected: no event. --control inserts
into another database. rename: a rename with dropTarget. Expected on the target's stream: rename,
invalidate. Got: drop, invalidate.
  --control renames to a name that does not exist.
subdocument: {$set: {address: {...}}}. Expected: updatedFields has `address`, so a $match on it
passes the event. Got: dotted
  paths, and the $match drops the event. --control sets a field that did not exist.
key_value: a duplicate key that is not UTF-8 (E12). Expected: code 11000, with the key in
hexadecimal. Got: a reply that PyMongo
  cannot decode. --control uses valid text.
--reference runs the case on a MongoDB replica set at that port.
"""

import sys
import time

import bson
from bson.raw_bson import RawBSONDocument
from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import DuplicateKeyError


def drain_stream(stream):
    events, deadline = [], time.monotonic() + 2
    while stream.alive and time.monotonic() < deadline:
        if event := stream.try_next():
            events.append(event)
    return events


def check_admin(client):
    stream = client.watch()
    client["other" if IS_CONTROL else "admin"].notes.insert_one({})
    names = [event["ns"]["db"] for event in drain_stream(stream)]
    return "the cluster stream has an event of admin" if "admin" in names else None


def check_rename(client):
    client.app.source.insert_one({})
    if not IS_CONTROL:
        client.app.target.insert_one({})
    stream = client.app.target.watch()
    client.app.source.rename("target", dropTarget=True)
    types = [event["operationType"] for event in drain_stream(stream)]
    return None if types == ["rename", "invalidate"] else f"the target's stream has {types}"


def check_subdocument(client):
    client.app.people.insert_one(
        {"_id": 1} if IS_CONTROL else {"_id": 1, "address": {"city": "Lyon"}}
    )
    stream = client.app.people.watch(
        [{"$match": {"updateDescription.updatedFields.address": {"$exists": True}}}]
    )
    client.app.people.update_one({"_id": 1}, {"$set": {"address": {"city": "Nice"}}})
    return None if drain_stream(stream) else "no event has updatedFields.address"


def check_key_value(client):
    fields = RawBSONDocument(
        bson.encode({"code": "QQ"}).replace(b"QQ", b"ok" if IS_CONTROL else b"\xff\xc3")
    )
    client.app.codes.create_index("code", unique=True)
    client.app.codes.update_one({"_id": 1}, {"$set": fields}, upsert=True)
    try:
        client.app.codes.find_one_and_update({"_id": 2}, {"$set": fields}, upsert=True)
    except DuplicateKeyError:
        return None
    except bson.errors.InvalidBSON as error:
        return f"the error reply cannot be decoded: {error}"
    raise RuntimeError("the duplicate was accepted")


def case():
    name = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "admin")
    check = {
        "admin": check_admin,
        "rename": check_rename,
        "subdocument": check_subdocument,
        "key_value": check_key_value,
    }[name]
    for argument in sys.argv:
        if argument.startswith("--reference="):
            return check(
                MongoClient("127.0.0.1", int(argument.partition("=")[2]), directConnection=True)
            )
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check(cluster.connect())


run_case(case)
