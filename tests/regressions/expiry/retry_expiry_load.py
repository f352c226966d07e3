"""Repeats retryable writes while all clocks advance by minutes and hours, beside moves, failovers,
restarts, renames and drops.

Usage: retry_expiry_load.py SEED MINUTES. A retry must give the first reply for 30 minutes, and must
not be applied again for 24 hours.
"""

import collections
import random
import socket
import struct
import sys
import time
import uuid

import bson
from bson import Binary, Int64
from deployment import Deployment
from harness import run_case
from pymongo.errors import OperationFailure
from shifted_clocks import ShiftedClocks

SEED, MINUTES = int(sys.argv[1]), int(sys.argv[2])
KEY_COUNT = 40


def send_command(port, command):
    body = bson.encode({**command, "$db": "t"})
    with (
        socket.create_connection(("127.0.0.1", port)) as connection,
        connection.makefile("rb") as stream,
    ):
        connection.sendall(struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 0, 0) + body)
        size = struct.unpack("<i", stream.read(4))[0]
        reply = bson.decode(stream.read(size - 4)[17:])
    return {
        name: value
        for name, value in reply.items()
        if name not in ("$clusterTime", "operationTime")
    }


def repeat_on_timeout(function, *arguments, **options):
    """A step of the clocks can end a command that is in progress."""
    for _ in range(5):
        try:
            return function(*arguments, **options)
        except OperationFailure as error:
            print("repeating", arguments, error.code, flush=True)
            if error.code != 262:
                raise


def case():
    rng, counts, violations = random.Random(SEED), collections.Counter(), []
    deployment = Deployment(3, 2, balancer_enabled=False, balancer_primary_interval_ms=0)
    clocks = ShiftedClocks(deployment.routers[0])
    for node in deployment.nodes.values():
        node.environment = deployment.routers[0].environment
    with deployment:
        client, shift_s, start_time, writes, names = (
            deployment.connect(),
            0,
            time.monotonic(),
            [],
            ["c"],
        )

        def get_minutes():
            return (shift_s + time.monotonic() - start_time) / 60

        generation = 0

        def create_collection():
            repeat_on_timeout(client.admin.command, "shardCollection", "t.c", key={"k": 1})
            client.t.c.insert_many({"_id": key, "k": key} for key in range(KEY_COUNT))
            for key in (10, 20, 30):
                repeat_on_timeout(
                    client.admin.command,
                    "moveRange",
                    "t.c",
                    min={"k": key},
                    toShard=f"shard{rng.randrange(3)}",
                )

        def run_write():
            identifier, key = len(writes), rng.randrange(KEY_COUNT)
            push = {"$push": {"log": identifier}}
            command = rng.choice(
                [
                    {"update": "c", "updates": [{"q": {"k": key}, "u": push}]},
                    {"update": "c", "updates": [{"q": {"_id": key}, "u": push}]},
                    {"findAndModify": "c", "query": {"k": key}, "update": push},
                    {
                        "findAndModify": "c",
                        "query": {"k": {"$gte": key}},
                        "update": push,
                        "sort": {"k": 1},
                    },
                    {"insert": "c", "documents": [{"k": key + 0.5, "log": [identifier]}]},
                ]
            )
            command.update(lsid={"id": Binary(uuid.uuid4().bytes, 4)}, txnNumber=Int64(5))
            minutes = get_minutes()
            while (
                not (reply := send_command(deployment.routers[0].port, command))["ok"]
                and reply["code"] == 262
            ):
                pass
            writes.append((command, reply, minutes, generation))

        def retry_write(command, first, minutes, write_generation):
            reply = send_command(deployment.routers[rng.randrange(2)].port, command)
            age = get_minutes() - minutes
            if age > 24 * 60 - 3:
                return
            counts[
                (
                    "<30" if age < 30 else "<60" if age < 60 else "<12h" if age < 720 else "<24h",
                    reply.get("code", "first_reply"),
                )
            ] += 1
            if reply["ok"] and (
                reply != first
                or write_generation != generation
                and write_generation < dropped_generation
            ):
                violations.append(f"age={age:.1f}: {command} gave {reply}, first {first}")
            if reply.get("code") == 217 and age < 30:
                violations.append(f"217 at age={age:.1f}")

        create_collection()
        dropped_generation = 0
        while get_minutes() < MINUTES and not violations:
            for _ in range(2):
                run_write()
            for _ in range(1 if MINUTES < 300 else rng.choice([1, 5, 40])):
                shift_s += 30 if MINUTES < 300 else 61
                clocks.set_shifts(all_clocks_s=shift_s)
                time.sleep(0.07)
            choice = rng.random()
            if choice < 0.8:
                repeat_on_timeout(
                    client.admin.command,
                    "moveRange",
                    "t.c",
                    min={"k": rng.choice([10, 20, 30])},
                    toShard=f"shard{rng.randrange(3)}",
                )
                counts["move"] += 1
            elif choice < 0.85:
                node = rng.choice(
                    [node for node in deployment.nodes.values() if node.role != "router"]
                )
                node.stop()
                node.start()
                deployment.wait_for_members(node.set_name)
                counts["restart"] += 1
            elif choice < (0.86 if MINUTES < 300 else 0.92):
                generation += 1
                dropped_generation = generation
                if rng.random() < 0.5:
                    client.t.c.drop()
                else:
                    names.append(f"old{generation}")
                    client.t.c.rename(names[-1])
                create_collection()
                counts["replace"] += 1
            eligible = [write for write in writes if get_minutes() - write[2] < 24 * 60 - 10]
            for write in rng.sample(eligible, min(6, len(eligible))) + [
                write for write in eligible if 28.5 < get_minutes() - write[2] < 30
            ]:
                retry_write(*write)
        applied = collections.Counter(
            identifier
            for name in names
            for document in client.t[name].find()
            for identifier in document.get("log", [])
        )
        violations += [
            f"write {identifier} was applied {count} times"
            for identifier, count in applied.items()
            if count > 1
        ]
        violations += [
            f"{node.name} exited: {node.read_log()[-1000:]}"
            for node in deployment.nodes.values()
            if not node.is_running()
        ]
        print(len(writes), "writes", dict(counts))
    return violations[:4] or None


run_case(case)
