"""Code 462 must mean that nothing was applied.

The members of shard1 run for only 3% of the time, and `waybill bench` overloads them. Clients
send each kind of command once, without the driver's retries, and the documents are then compared
with the replies. `faults` also kills the primary, and moves a range to it. --control omits the
overload.
"""

import collections
import itertools
import sys
import threading
import uuid

import bson
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from overload import SHED_MESSAGE, Connection, Overload


def make_writes(tag, low, high):
    """Every applied statement leaves `tag` in the field `tags` of a document."""
    push = {"$push": {"tags": tag}}

    def make_update(*filters, ordered=True, **options):
        updates = [{"q": query, "u": push, **options} for query in filters]
        return {"update": "parcels", "updates": updates, "ordered": ordered}

    def make_insert(*keys, **fields):
        documents = [{"_id": key, "tags": [tag], **fields} for key in keys]
        return {"insert": "parcels", "documents": documents, "ordered": False}

    return {
        "point": make_update({"_id": high}),
        "keyless": make_update({"label": high}),
        "upsert": make_update({"_id": 1000 + tag}, upsert=True),
        "find_and_modify": {
            "findAndModify": "parcels",
            "query": {"group": high},
            "sort": {"_id": -1},
            "update": push,
        },
        "insert": make_insert(1000 + tag),
        "generated_id": {"insert": "parcels", "documents": [{"tags": [tag]}]},
        "bulk_large": make_insert(1000 + tag, padding="x" * 70_000),
        "bulk_insert": make_insert(-1000 - tag, 1000 + tag),
        "bulk_ordered": make_update({"_id": low}, {"_id": high}),
        "bulk_unordered": make_update({"_id": low}, {"_id": high}, ordered=False),
        "bulk_multi": make_update({"group": high}, multi=True),
    }


def check_admission():
    overload = Overload()
    settings = {"balancer_enabled": False, "cache_bytes": "64MiB", "log_window_bytes": "32MiB"}
    with Deployment(2, 2, **settings) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard1")
        client.admin.command("enableSharding", "ravelo", primaryShard="shard1")
        client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
        client.admin.command("split", "app.parcels", middle={"_id": 0})
        client.admin.command("moveChunk", "app.parcels", find={"_id": -1}, to="shard0")
        client.app.parcels.insert_many(
            {"_id": key, "label": key, "group": abs(key)} for key in range(-40, 41)
        )
        client.app.fixed.insert_many({"_id": key, "group": 1} for key in range(20))
        outcomes, records, violations = collections.Counter(), [], []
        tags, stopped = itertools.count(1), threading.Event()

        def record_reply(kind, reply):
            codes = [error["code"] for error in reply.get("writeErrors", [])]
            code = reply.get("code", codes[0] if codes else 0)
            outcomes[kind, code, reply.get("errmsg", "")[:80]] += 1
            is_shed = SHED_MESSAGE in reply.get("errmsg", "")
            if is_shed and kind.startswith(("bulk", "getMore")):
                violations.append(f"{kind} was shed")
            return code

        def run_client(index):
            connection = Connection(deployment.routers[index % 2].port)
            session = {"id": bson.Binary.from_uuid(uuid.uuid4())}
            kinds = list(make_writes(0, 0, 0))
            kind = kinds[index % len(kinds)]
            while not stopped.wait(0.03):
                tag = next(tags)
                command = make_writes(tag, -index, index)[kind]
                if tag % 2 and kind != "bulk_multi":
                    command.update(lsid=session, txnNumber=bson.Int64(tag))
                reply = connection.run_command(command)
                records.append((tag, kind, record_reply(kind, reply), reply))

        def run_reader(kind, command):
            connection = Connection(deployment.routers[0].port)
            while not stopped.wait(0.03):
                reply = connection.run_command(command)
                record_reply(kind, reply)
                while cursor_id := reply.get("cursor", {}).get("id"):
                    if stopped.is_set():
                        return
                    reply = connection.run_command(
                        {"getMore": cursor_id, "collection": "fixed", "batchSize": 5}
                    )
                    record_reply("getMore", reply)

        reads = {
            "find": {"find": "fixed", "filter": {"group": 1}, "batchSize": 2},
            "find_empty_batch": {"find": "fixed", "filter": {"group": 1}, "batchSize": 0},
            "bulk_find": {"find": "fixed", "batchSize": 2},
            "bulk_find_hint": {"find": "fixed", "hint": {"_id": 1}},
            "bulk_aggregate": {"aggregate": "fixed", "pipeline": [], "cursor": {}},
            "bulk_distinct": {"distinct": "fixed", "key": "group"},
            "bulk_list_indexes": {"listIndexes": "fixed"},
            "bulk_list_collections": {"listCollections": 1},
            "bulk_coll_stats": {"collStats": "fixed"},
            "watch": {"aggregate": "fixed", "pipeline": [{"$changeStream": {}}], "cursor": {}},
        }
        threads = [threading.Thread(target=run_client, args=[index]) for index in range(1, 23)]
        threads += [threading.Thread(target=run_reader, args=item) for item in reads.items()]

        def wait_for_replies():
            expected_count = len(records) + 500
            wait_until(lambda: len(records) >= expected_count, f"{expected_count} write replies")

        with overload.apply(deployment, deployment.sets["shard1"]):
            for thread in threads:
                thread.start()
            wait_for_replies()
            if "faults" in sys.argv:
                primary = deployment.wait_for_members("shard1")[0]
                primary.stop()
                overload.slow_down(primary.start())
                wait_for_replies()
                client.admin.command("moveChunk", "app.parcels", find={"_id": -1}, to="shard1")
                wait_for_replies()
            stopped.set()
        for thread in threads:
            thread.join()
        for outcome in sorted(outcomes.items()):
            print(outcome)
        applied = collections.Counter(
            tag for document in client.app.parcels.find() for tag in document.get("tags", [])
        )
        for tag, kind, code, reply in records:
            is_refused = code == 462 or "NoWritesPerformed" in reply.get("errorLabels", [])
            expected = 0 if is_refused else reply.get("n", 1)
            if (is_refused or code == 0) and applied[tag] != expected:
                violations.append(f"{kind} was applied {applied[tag]} times: {reply}")
        shed_kinds = {kind for kind, _, message in outcomes if SHED_MESSAGE in message}
        assert IS_CONTROL or shed_kinds, "no command was shed"
        return "; ".join(sorted(set(violations))[:10])


run_case(check_admission)
