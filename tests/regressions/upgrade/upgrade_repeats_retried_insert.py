"""The retry of an insert without `_id` is applied again after the upgrade from the previous
release.

Steps: on that one, 40 sessions each insert one document without `_id` into a collection sharded by
{_id: "hashed"}; upgrade; send the same commands again, with the same lsid and txnNumber.

Expected: 40 documents (W4, B4, U1). Got: about 60. --control restarts this release instead of
upgrading to it.
"""

import os
import socket
import struct
import uuid

import bson
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case

INSERT_COUNT = 40


def send_command(command):
    body = bytes(5) + bson.encode(command)
    with socket.create_connection(("127.0.0.1", BASE_PORT)) as connection:
        connection.sendall(struct.pack("<iiii", 16 + len(body), 1, 0, 2013) + body)
        stream = connection.makefile("rb")
        reply = bson.decode(stream.read(struct.unpack("<i", stream.read(4))[0] - 4)[17:])
    assert reply.get("n") == 1, reply


def case():
    with Cluster(
        shard_count=2, router_count=1, binary=None if IS_CONTROL else os.environ["WAYBILL_PREVIOUS"]
    ) as cluster:
        cluster.connect().admin.command("shardCollection", "app.items", key={"_id": "hashed"})
        commands = [
            {
                "insert": "items",
                "documents": [{"number": index}],
                "lsid": {"id": bson.Binary(uuid.uuid4().bytes, 4)},
                "txnNumber": bson.Int64(1),
                "$db": "app",
            }
            for index in range(INSERT_COUNT)
        ]
        for command in commands:
            send_command(command)
        cluster.run("stop")
        cluster.binary = None
        cluster.run("start")
        for command in commands:
            send_command(command)
        found_count = len(list(cluster.connect().app.items.find()))
        if found_count != INSERT_COUNT:
            return f"{INSERT_COUNT} inserts and their retries stored {found_count} documents"


run_case(case)
