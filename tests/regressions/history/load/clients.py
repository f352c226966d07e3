"""Clients that record every request and reply.

A document is {_id: k, k, a: k, g: k // 4, n, log: [write identifiers], pad}. Every write appends
its identifier to `log`, so a version is identified by its content. Keys with k % 2 == 0 in the
stable collections are never deleted.
"""

import os
import random as random_module
import time
import uuid
import zlib
from array import array

from bson import Binary, Int64, Timestamp

from wire import Connection

DATABASE = "load"
SHARD_KEYS = {"ranged": {"k": 1}, "hashed": {"k": "hashed"}, "grouped": {"g": 1}, "plain": None}
VOLATILE = ["left", "right"]
VOLATILE_SHARD_KEYS = [
    {"k": 1},
    {"k": "hashed"},
    {"g": 1},
    {"g": "hashed"},
    {"g": 1, "k": 1},
    {"_id": 1},
]
# A multiple of 240. Above that, collections are loaded first, documents are padded, and some
# requests span many batches.
KEY_COUNT = int(os.environ.get("KEY_COUNT", "240"))
IS_BULK = KEY_COUNT > 240


def get_database(collection):
    """`right` has its own database, so that renames cross databases and dropDatabase has
    a target.
    """
    return "other" if collection == "right" else DATABASE


def get_namespace(collection):
    return f"{get_database(collection)}.{collection}"


def find_database(command):
    return get_database(command.get("collection") or next(iter(command.values())))


def get_time(reply, field="operationTime"):
    value = reply.get(field)
    return value.time << 32 | value.inc if value else 0


def make_timestamp(value):
    return Timestamp(value >> 32, value & 0xFFFFFFFF)


def make_fingerprint(document):
    if document is None:
        return None
    log = document["log"]
    fields = repr(
        (
            document["_id"],
            document["k"],
            document["a"],
            document["g"],
            document["n"],
            sorted(document),
        )
    )
    return (
        log[0],
        log[-1],
        len(log),
        zlib.crc32(array("q", log).tobytes() + fields.encode()),
        zlib.crc32(document.get("pad", "").encode()),
    )


def make_pad(write_id, byte_count):
    return (f"{write_id:x}-" * (byte_count // 8))[:byte_count]


class Client:
    def __init__(self, index, client_count, addresses, seed, options):
        self.index, self.client_count, self.options = index, client_count, options
        self.random = random_module.Random(seed * 1000 + index)
        self.connections = [Connection(address) for address in addresses]
        self.session = {"id": Binary(uuid.uuid4().bytes, 4)}
        self.transaction_number = self.write_count = self.operation_time = 0
        self.cluster_time, self.records, self.old_commands = None, [], []
        self.is_causal = index % 4 != 3

    def observe_reply(self, reply, command):
        self.operation_time = max(self.operation_time, get_time(reply))
        cluster_time = reply.pop("$clusterTime", None)
        if cluster_time and (
            not self.cluster_time or cluster_time["clusterTime"] > self.cluster_time["clusterTime"]
        ):
            self.cluster_time = cluster_time
        if not reply["ok"]:
            self.records.append(
                {
                    "type": "error",
                    "code": reply.get("code"),
                    "message": reply.get("errmsg"),
                    "time": time.monotonic(),
                    "name": next(iter(command)),
                    "collection": command.get("collection") or next(iter(command.values())),
                }
            )
            time.sleep(0 if reply.get("errmsg") == "the client disconnected" else 0.02)
        return reply

    def add_session(self, command):
        command = {**command, "lsid": self.session}
        if self.cluster_time and self.is_causal:
            command["$clusterTime"] = self.cluster_time
        return command

    def run_command(self, command, connection=None, database=None):
        database = database or find_database(command)
        connection = connection or self.random.choice(self.connections)
        return self.observe_reply(
            connection.run_command(database, self.add_session(command)), command
        )

    def pick_collection(self):
        return self.random.choice(self.options["collections"])

    def pick_key(self):
        return (
            self.random.randrange(16) * 15
            if self.random.random() < 0.15
            else self.random.randrange(KEY_COUNT)
        )

    def list_deletable_keys(self):
        """One client deletes each key, so that delete events can be attributed."""
        keys = range(KEY_COUNT) if self.options["deletes_all_keys"] else range(1, KEY_COUNT, 2)
        return [key for key in keys if key // 2 % self.client_count == self.index]

    def make_statement(self, kind, keys):
        self.write_count += 1
        return {"id": (self.index + 1) * 10_000_000 + self.write_count, "kind": kind, "keys": keys}

    def make_filter(self, key):
        return self.random.choice(
            [
                {"k": key, "_id": key, "g": key // 4},
                {"k": key},
                {"k": key, "g": key // 4},
                {"_id": key},
                {"a": key},
                {"k": {"$in": [key, -1, 9999]}},
            ]
        )

    def make_update(self, statement, allows_pipeline=True):
        update = {"$inc": {"n": 1}, "$push": {"log": statement["id"]}}
        key = statement["keys"][0]
        if (
            self.options["large_bytes"]
            and len(statement["keys"]) == 1
            and key % 30 in (0, 1)
            and self.random.random() < self.options["large_share"]
        ):
            byte_count = self.random.choice(
                [0, 20_000, 70_000, 300_000, self.options["large_bytes"]]
            )
            update["$set"] = {"pad": make_pad(statement["id"], byte_count)}
        elif allows_pipeline and self.random.random() < 0.15:
            return [
                {
                    "$set": {
                        "n": {"$add": ["$n", 1]},
                        "log": {"$concatArrays": ["$log", [statement["id"]]]},
                    }
                }
            ]
        return update

    def make_single_update(self, key):
        if self.random.random() < 0.3:
            statement = self.make_statement("upsert", [key])
            update = self.make_update(statement, False)
            update["$setOnInsert"] = {"a": key}
            query = {"k": key, "_id": key, "g": key // 4}
            if self.random.random() < 0.5:
                del query["_id"]
                update["$setOnInsert"]["_id"] = key
            return statement, {"q": query, "u": update, "upsert": True}
        statement = self.make_statement("update", [key])
        return statement, {"q": self.make_filter(key), "u": self.make_update(statement)}

    def make_multi_filter(self):
        choice, first = self.random.randrange(6), self.random.randrange(KEY_COUNT)
        if choice == 5:
            keys = self.random.sample(range(KEY_COUNT), 3)
            return {
                "$or": [{field: key} for field, key in zip(["k", "_id", "a"], keys, strict=False)]
            }, keys
        if choice in (0, 4):
            return {"g": first // 4}, list(range(first // 4 * 4, first // 4 * 4 + 4))
        if choice == 1:
            keys = self.random.sample(
                range(KEY_COUNT), 600 if IS_BULK and self.random.random() < 0.05 else 6
            )
            return {self.random.choice(["k", "_id", "a"]): {"$in": keys}}, keys
        width = 700 if IS_BULK and self.random.random() < 0.05 else self.random.choice([3, 10, 25])
        return {"k" if choice == 2 else "a": {"$gte": first, "$lt": first + width}}, list(
            range(first, min(KEY_COUNT, first + width))
        )

    def run_write(self, collection=None, loaded_keys=None):
        random, collection = self.random, collection or self.pick_collection()
        choice, is_retryable = 0.7 if loaded_keys else random.random(), random.random() < 0.9
        batch_size = (
            1200
            if IS_BULK and 0.63 <= choice < 0.75 and random.random() < 0.05
            else random.choice([1, 1, 1, 3, 8])
        )
        keys = loaded_keys or list({self.pick_key() for _ in range(batch_size)})
        random.shuffle(keys)
        is_ordered = random.random() < 0.5 and len(keys) < 10
        deletable = self.list_deletable_keys()
        if self.options["deletes_all_keys"] and not loaded_keys and random.random() < 0.25:
            choice = random.uniform(0.87, 1)
        if choice < 0.45:
            pairs = [self.make_single_update(key) for key in keys]
            statements, command = (
                [pair[0] for pair in pairs],
                {
                    "update": collection,
                    "updates": [pair[1] for pair in pairs],
                    "ordered": is_ordered,
                },
            )
        elif choice < 0.63:
            statement, update = self.make_single_update(keys[0])
            statements = [statement]
            command = {
                "findAndModify": collection,
                "query": update["q"],
                "update": update["u"],
                "upsert": "upsert" in update,
                "new": random.random() < 0.6,
            }
            if "upsert" not in update and random.random() < 0.3:
                command["query"], statement["keys"] = self.make_multi_filter()
                if random.random() < 0.5:
                    command["sort"] = {"n": 1}
                statement["kind"] = "update_any"
        elif choice < 0.75:
            statements = [self.make_statement("insert", [key]) for key in keys]
            documents = [
                {"_id": key, "k": key, "a": key, "g": key // 4, "n": 1, "log": [s["id"]]}
                for key, s in zip(keys, statements, strict=False)
            ]
            for document in documents if IS_BULK else []:
                document["pad"] = random.randbytes(random.choice([50, 500, 1500])).hex()
            command = {"insert": collection, "documents": documents, "ordered": is_ordered}
        elif choice < 0.87:
            query, keys = self.make_multi_filter()
            statements, is_retryable = [self.make_statement("update_many", keys)], False
            command = {
                "update": collection,
                "updates": [{"q": query, "u": self.make_update(statements[0]), "multi": True}],
            }
        elif choice < 0.93:
            keys = random.sample(deletable, min(len(deletable), random.choice([1, 1, 2])))
            statements = [self.make_statement("delete", [key]) for key in keys]
            command = {
                "delete": collection,
                "deletes": [{"q": self.make_filter(key), "limit": 1} for key in keys],
                "ordered": is_ordered,
            }
        elif choice < 0.98:
            statements = [self.make_statement("delete", [random.choice(deletable)])]
            command = {
                "findAndModify": collection,
                "query": self.make_filter(statements[0]["keys"][0]),
                "remove": True,
            }
        else:
            keys = random.sample(deletable, min(len(deletable), 40 if IS_BULK else 3))
            statements, is_retryable = [self.make_statement("delete_many", keys)], False
            command = {
                "delete": collection,
                "deletes": [{"q": {random.choice(["k", "a"]): {"$in": keys}}, "limit": 0}],
            }
        if is_retryable:
            self.transaction_number += 1
            command["txnNumber"] = Int64(self.transaction_number)
        record = {
            "type": "write",
            "client": self.index,
            "collection": collection,
            "statements": statements,
            "name": next(iter(command)),
            "is_ordered": command.get("ordered", True),
            "returns_new": command.get("new"),
            "is_retryable": is_retryable,
            "request": repr(command)[:700],
            "attempts": [],
            "after": self.operation_time if self.is_causal else 0,
        }
        self.records.append(record)
        for _ in range(40):
            first_command = (
                {**command, "maxTimeMS": random.choice([1, 5, 30, 300])}
                if random.random() < 0.05
                else {**command, **self.options["limit"]}
            )
            replies = self.send_attempts(
                record, first_command, 2 if is_retryable and random.random() < 0.07 else 1
            )
            is_answered = any(reply["ok"] for reply in replies)
            is_final = any(reply.get("code") in (175, 217, 225) for reply in replies)
            if (
                not is_retryable
                or is_final
                or (is_answered and random.random() > 0.1)
                or time.monotonic() > self.options["deadline"] + 5
            ):
                break
        if is_retryable and random.random() < 0.03:
            self.old_commands.append((record, command))

    def send_attempts(self, record, command, router_count):
        start, replies = time.monotonic(), []
        connections = self.random.sample(self.connections, router_count)
        failures = [
            connection.send_command(find_database(command), self.add_session(command))
            for connection in connections
        ]
        for connection, failure in zip(connections, failures, strict=False):
            if not failure and self.random.random() < self.options["disconnect_share"]:
                failure = self.disconnect(connection)
            reply = self.observe_reply(failure or connection.read_reply(), command)
            if "value" in reply:
                reply["value_key"] = reply["value"] and reply["value"]["k"]
                reply["value"] = make_fingerprint(reply["value"])
            record["attempts"].append(
                {
                    "start": start,
                    "end": time.monotonic(),
                    "router": self.connections.index(connection),
                    "reply": reply,
                }
            )
            replies.append(reply)
        return replies

    def disconnect(self, connection):
        time.sleep(self.random.choice([0, 0.0005, 0.002, 0.01, 0.03]))
        connection.close()
        return {"ok": 0, "network_error": True, "errmsg": "the client disconnected"}

    def resend_old_command(self):
        """A delayed duplicate: it must get the first reply or an error, and must not be applied
        again.
        """
        if self.old_commands:
            record, command = self.old_commands.pop(self.random.randrange(len(self.old_commands)))
            count = len(record["attempts"])
            self.send_attempts(record, {**command, **self.options["limit"]}, 1)
            record["attempts"][count]["is_late"] = True

    def run_read(self):
        random, collection, connection = (
            self.random,
            self.pick_collection(),
            self.random.choice(self.connections),
        )
        choice, options = random.random(), dict(self.options["limit"])
        preference = random.choice(
            ["primary", "primary", "secondary", "nearest", "secondaryPreferred"]
        )
        if preference != "primary":
            options["$readPreference"] = {"mode": preference}
        after = self.operation_time if self.is_causal else 0
        if after and (preference != "primary" or random.random() < 0.5):
            options["readConcern"] = {"afterClusterTime": make_timestamp(after)}
        if choice < 0.55:
            keys = [self.pick_key()]
            query = self.make_filter(keys[0])
        elif choice < (0.997 if IS_BULK else 0.97):
            query, keys = self.make_multi_filter()
        else:
            query, keys = {}, list(range(KEY_COUNT))
        record = {
            "type": "read",
            "client": self.index,
            "collection": collection,
            "keys": keys,
            "preference": preference,
            "after": after,
            "router": self.connections.index(connection),
            "start": time.monotonic(),
        }
        shape = random.random()
        if shape < 0.15:
            command = (
                {"count": collection, "query": query}
                if random.random() < 0.7 or query
                else {"count": collection}
            )
        elif shape < 0.2:
            command = {"distinct": collection, "key": "k", "query": query}
        elif shape < 0.3:
            command = {
                "aggregate": collection,
                "pipeline": [
                    {"$match": query},
                    {"$group": {"_id": "$k", "all": {"$push": "$$ROOT"}}},
                    {"$unwind": "$all"},
                    {"$replaceWith": "$all"},
                ],
                "cursor": {},
            }
        else:
            command = {"find": collection, "filter": query}
            if len(keys) > 1:
                command["batchSize"] = (
                    random.choice([2, 5, 100]) if len(keys) < 100 else random.choice([40, 400])
                )
                if random.random() < 0.5:
                    command["sort"] = record["sort"] = {
                        random.choice(["k", "a", "_id"]): random.choice([1, -1])
                    }
        record["request"] = repr(command)
        if random.random() < self.options["disconnect_share"]:
            connection.send_command(
                get_database(collection), self.add_session({**command, **options})
            )
            self.disconnect(connection)
            return
        reply = self.run_command({**command, **options}, connection)
        documents = []
        while reply["ok"] and "cursor" in reply:
            cursor = reply["cursor"]
            documents += [
                (document["k"], make_fingerprint(document))
                for document in cursor.get("firstBatch", cursor.get("nextBatch"))
            ]
            if not cursor["id"]:
                break
            if random.random() < 0.05:
                time.sleep(0.1)
            reply = self.run_command(
                {
                    "getMore": Int64(cursor["id"]),
                    "collection": collection,
                    "batchSize": command.get("batchSize", 100),
                },
                connection,
            )
        record.update(
            end=time.monotonic(),
            is_complete=bool(reply["ok"]),
            documents=documents,
            time=get_time(reply),
            code=reply.get("code"),
        )
        if "count" in command:
            record["count"] = reply.get("n")
        if "distinct" in command:
            record["values"] = reply.get("values")
        if reply["ok"] or documents:
            self.records.append(record)

    def run_unique_write(self):
        """Documents {_id, k, u} under a unique index on {k, u}."""
        random = self.random
        identifier = random.randrange(120)
        self.transaction_number += 1
        query = {"_id": identifier, "k": identifier % 20}
        command = random.choice(
            [
                {"insert": "unique", "documents": [{**query, "u": random.sample(range(8), 2)}]},
                {
                    "update": "unique",
                    "updates": [
                        {
                            "q": query,
                            "u": {"$set": {"u": random.sample(range(8), 2)}},
                            "upsert": True,
                        }
                    ],
                },
                {
                    "update": "unique",
                    "updates": [
                        {
                            "q": {"_id": identifier},
                            "u": {"u": [random.randrange(8)], "k": identifier % 20},
                        }
                    ],
                },
                {"delete": "unique", "deletes": [{"q": query, "limit": 1}]},
            ]
        )
        self.run_command(
            {**command, "txnNumber": Int64(self.transaction_number), **self.options["limit"]}
        )

    def run_load(self):
        for collection in sorted(set(self.options["collections"])) if IS_BULK else []:
            self.run_write(collection, list(range(self.index, KEY_COUNT, self.client_count)))
        for _ in range(self.options["max_operation_count"]):
            if time.monotonic() > self.options["deadline"]:
                break
            choice = (
                0.52
                if self.random.random() < self.options["unique_share"]
                else self.random.random()
            )
            if choice < 0.5:
                self.run_write()
            elif choice < 0.51:
                self.resend_old_command()
            elif choice < 0.54:
                self.run_unique_write()
            else:
                self.run_read()
            time.sleep(self.options["pause_s"])

    def run_administration(self, command, database="admin"):
        record = {
            "type": "administration",
            "name": next(iter(command)),
            "command": command,
            "start": time.monotonic(),
        }
        record["reply"] = self.run_command(command, database=database)
        record["end"] = time.monotonic()
        self.records.append(record)
        return record["reply"]

    def run_range_changes(self):
        random = self.random
        while time.monotonic() < self.options["deadline"]:
            collection = random.choice(
                [name for name in self.options["collections"] if name != "plain"] + ["unique"]
            )
            name, key, choice = (
                get_namespace(collection),
                random.randrange(20 if collection == "unique" else KEY_COUNT),
                random.random(),
            )
            fields = {"k": key, "g": key // 4, "_id": key}
            if choice < 0.6:
                self.run_administration(
                    {"moveChunk": name, "find": fields, "to": random.choice(self.options["shards"])}
                )
            elif choice < 0.8:
                reply = self.run_command(
                    {"find": "collections", "filter": {"_id": name}}, database="config"
                )
                for entry in reply.get("cursor", {}).get("firstBatch", []):
                    middle = {
                        field: Int64(random.getrandbits(64) - 2**63)
                        if kind == "hashed"
                        else fields[field]
                        for field, kind in entry["key"].items()
                    }
                    self.run_administration({"split": name, "middle": middle})
            else:
                reply = self.run_command(
                    {"find": "collections", "filter": {"_id": name}}, database="config"
                )
                for entry in reply.get("cursor", {}).get("firstBatch", []):
                    reply = self.run_command(
                        {
                            "find": "chunks",
                            "filter": {"uuid": entry["uuid"]},
                            "sort": {"min": 1},
                            "batchSize": 9999,
                        },
                        database="config",
                    )
                    chunks = reply.get("cursor", {}).get("firstBatch", [])
                    self.records.append(
                        {
                            "type": "chunks",
                            "bounds": [
                                (repr(chunk["min"]), repr(chunk["max"])) for chunk in chunks
                            ],
                        }
                    )
                    pairs = [
                        pair
                        for pair in zip(chunks, chunks[1:], strict=False)
                        if pair[0]["shard"] == pair[1]["shard"]
                    ]
                    if pairs:
                        left, right = random.choice(pairs)
                        self.run_administration(
                            {"mergeChunks": name, "bounds": [left["min"], right["max"]]}
                        )
            time.sleep(random.uniform(0, 0.15))

    def run_collection_changes(self):
        random = self.random
        while time.monotonic() < self.options["deadline"]:
            collection, other = random.sample(VOLATILE, 2)
            choice = random.random()
            if choice < 0.05:
                self.run_administration({"dropDatabase": 1}, "other")
            elif choice < 0.15:
                self.run_administration({"drop": collection}, get_database(collection))
            elif choice < 0.4:
                self.run_administration(
                    {
                        "renameCollection": get_namespace(collection),
                        "to": get_namespace(other),
                        "dropTarget": True,
                    }
                )
            elif choice < 0.8:
                self.run_administration(
                    {
                        "shardCollection": get_namespace(collection),
                        "key": random.choice(VOLATILE_SHARD_KEYS),
                    }
                )
            else:
                collection, field = (
                    random.choice(self.options["collections"]),
                    random.choice(["a", "k", "n"] if collection == "grouped" else ["a", "g", "n"]),
                )
                if random.random() < 0.7:
                    self.run_administration(
                        {
                            "createIndexes": collection,
                            "indexes": [{"key": {field: 1}, "name": f"{field}_1"}],
                        },
                        get_database(collection),
                    )
                else:
                    self.run_administration(
                        {"dropIndexes": collection, "index": f"{field}_1"}, get_database(collection)
                    )
            time.sleep(random.uniform(0, self.options["catalog_pause_s"]))

    def run_unique_builds(self):
        """Builds the unique index beside writers that create duplicates, and records the cluster
        times between which it was in force.
        """
        index = {"key": {"k": 1, "u": 1}, "name": "ku", "unique": True}
        while time.monotonic() < self.options["deadline"]:
            self.run_command({"dropIndexes": "unique", "index": "ku"})
            for _ in range(20):
                self.run_command({"delete": "unique", "deletes": [{"q": {}, "limit": 0}]})
                time.sleep(self.random.uniform(0, 0.03))
                reply = self.run_administration(
                    {"createIndexes": "unique", "indexes": [index]}, DATABASE
                )
                if reply["ok"]:
                    time.sleep(self.random.uniform(0, 0.3))
                    self.run_command({"find": "unique", "projection": {"_id": 1}, "batchSize": 999})
                    self.records.append(
                        {
                            "type": "unique_period",
                            "first": get_time(reply),
                            "last": self.operation_time,
                        }
                    )
                    break

    def run_stream(self, name, start_time, is_finished):
        """Reads a stream until the load has ended, and resumes through random routers."""
        random, events, position = (
            self.random,
            [],
            {"startAtOperationTime": make_timestamp(start_time)},
        )
        record = {
            "type": "stream",
            "name": name,
            "events": events,
            "is_complete": False,
            "resume_count": 0,
            "errors": [],
        }
        self.records.append(record)
        target = {"cluster": 1, "database": 1}.get(name, name)
        options = {"cluster": {"allChangesForCluster": True}, "database": {}}.get(
            name, {"fullDocument": "updateLookup"}
        )
        database, end_time = "admin" if name == "cluster" else DATABASE, None
        while time.monotonic() < self.options["deadline"] + 150:
            connection = random.choice(self.connections)
            record["resume_count"] += 1
            reply = self.run_command(
                {
                    "aggregate": target,
                    "pipeline": [{"$changeStream": {**options, **position}}],
                    "cursor": {},
                },
                connection,
                database,
            )
            while reply["ok"]:
                cursor = reply["cursor"]
                batch = cursor.get("firstBatch", cursor.get("nextBatch"))
                # Discarding the rest of a batch resumes from an event's own token.
                cut = random.randrange(len(batch)) + 1 if batch and random.random() < 0.02 else None
                for event in batch[:cut]:
                    position = {"startAfter": event["_id"]}
                    event["received"], event["time"] = (
                        time.monotonic(),
                        get_time(event, "clusterTime"),
                    )
                    event["operation_time"] = get_time(reply)
                    if name != "cluster":
                        event.pop("updateDescription", None)
                        document = event.pop("fullDocument", None)
                        if document and "log" in document:
                            event["fingerprint"] = make_fingerprint(document)
                    events.append(event)
                if cut is None and cursor.get("postBatchResumeToken") and cursor["id"]:
                    position = {"startAfter": cursor["postBatchResumeToken"]}
                if cut is None and not batch and cursor["id"] and is_finished():
                    end_time = end_time or time.monotonic()
                    if time.monotonic() > end_time + 2:
                        record["is_complete"] = True
                        return
                elif batch:
                    end_time = None
                if not cursor["id"]:
                    break
                coordinates = {"collection": cursor["ns"].partition(".")[2]}
                if cut or random.random() < 0.01:
                    self.run_command(
                        {
                            "killCursors": coordinates["collection"],
                            "cursors": [Int64(cursor["id"])],
                        },
                        connection,
                        database,
                    )
                    break
                reply = self.run_command(
                    {
                        "getMore": Int64(cursor["id"]),
                        **coordinates,
                        "maxTimeMS": 200,
                        "batchSize": 2000,
                    },
                    connection,
                    database,
                )
            if not reply["ok"]:
                record["errors"].append(
                    (
                        reply.get("code"),
                        reply.get("errorLabels"),
                        reply.get("errmsg"),
                        time.monotonic(),
                    )
                )
                if reply.get("code") == 286:
                    record["lost_count"] = record.get("lost_count", 0) + 1
                    if record["lost_count"] > 100:
                        return
                    time.sleep(0.1)
