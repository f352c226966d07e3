"""A1, A5, L13: a client that has not logged in starts transactions, and so locks out those of
users.

It sends `hello` with startTransaction and a new lsid each time. The router keeps each one for two
minutes, in a table of 100,000 sessions that refuses whoever comes next.

--control sends the same commands without the fields of a transaction.
"""

import os
import socket
import ssl
import struct
import uuid
from concurrent.futures import ThreadPoolExecutor

import bson
from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from secure_cluster import SecureCluster

CONNECTION_COUNT = 20
COMMANDS_PER_CONNECTION = 5100
PIPELINE_DEPTH = 50


def make_command():
    command = {"hello": 1, "lsid": {"id": bson.Binary(uuid.uuid4().bytes, 4)}}
    if not IS_CONTROL:
        command.update(txnNumber=bson.Int64(1), startTransaction=True, autocommit=False)
    return command


def encode_message(command):
    body = bson.encode({**command, "$db": "admin"})
    return struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 0, 0) + body


def send_commands(cluster):
    """Returns the number of replies with a recoveryToken. Stops if the router closes the socket."""
    context = ssl.create_default_context(cafile=os.path.join(cluster.credentials, "authority.pem"))
    raw_socket = socket.create_connection(("127.0.0.1", cluster.base_port), timeout=30)
    started_count = 0
    with context.wrap_socket(raw_socket, server_hostname="localhost") as connection:
        replies = connection.makefile("rb")
        try:
            for _ in range(COMMANDS_PER_CONNECTION // PIPELINE_DEPTH):
                messages = [encode_message(make_command()) for _ in range(PIPELINE_DEPTH)]
                connection.sendall(b"".join(messages))
                for _ in messages:
                    (size,) = struct.unpack("<i", replies.read(4))
                    started_count += b"recoveryToken" in replies.read(size - 4)
        except (OSError, struct.error):
            pass
    return started_count


def run_transaction(cluster, key):
    with cluster.log_in("application") as client, client.start_session() as session:
        with session.start_transaction():
            client.shop.orders.insert_one({"_id": key}, session=session)


def case():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        cluster.create_user("application", ("readWrite", "shop"))
        run_transaction(cluster, "before")
        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            started_count = sum(pool.map(send_commands, [cluster] * CONNECTION_COUNT))
        print(f"transactions started without a login: {started_count}")
        try:
            run_transaction(cluster, "after")
        except PyMongoError as error:
            return f"a user's transaction failed after {started_count} anonymous ones: {error}"[
                :400
            ]
        if started_count > 0:
            return f"a client without a login started {started_count} transactions"


run_case(case)
