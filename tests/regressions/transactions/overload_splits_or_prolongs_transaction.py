"""Promises X3 and X5, on a router that runs `max_running_command_count` commands.

It must serve a commit and an abort, whose refusal would leave the locks for a minute. A refused
statement must abort its transaction, and a driver may not repeat it alone. A statement whose shared
fields or name are invalid aborts its transaction too.
"""

import select
import socket
import struct

import bson
from harness import Cluster, run_case, wait_until
from pymongo.errors import OperationFailure

MAX_RUNNING_COMMAND_COUNT = 4


def send_command(connection, command):
    body = bytes(5) + bson.encode({**command, "$db": "bank"})
    connection.sendall(struct.pack("<4i", 16 + len(body), 1, 0, 2013) + body)


def receive_reply(connection):
    (size,) = struct.unpack("<i", connection.recv(4, socket.MSG_WAITALL))
    return bson.decode(connection.recv(size - 4, socket.MSG_WAITALL)[17:])


def occupy_router(cluster, is_read_refused):
    """Returns connections with a waiting getMore each. Closing one ends its command."""
    commands = {}
    for _ in range(MAX_RUNNING_COMMAND_COUNT):
        connection = socket.create_connection(("127.0.0.1", cluster.base_port))
        pipeline = [{"$changeStream": {}}]
        send_command(connection, {"aggregate": "idle", "pipeline": pipeline, "cursor": {}})
        cursor_id = bson.Int64(receive_reply(connection)["cursor"]["id"])
        commands[connection] = {"getMore": cursor_id, "collection": "idle", "maxTimeMS": 120_000}
        send_command(connection, commands[connection])

    def is_full():
        # The read may have taken the place of a getMore.
        for connection in select.select(list(commands), [], [], 0)[0]:
            receive_reply(connection)
            send_command(connection, commands[connection])
        return is_read_refused()

    wait_until(is_full, "the router to refuse a read")
    return list(commands)


def find_failure(function, *arguments, **options):
    try:
        function(*arguments, **options)
    except OperationFailure as error:
        return error
    return None


def check_transactions():
    settings = {"max_running_command_count": MAX_RUNNING_COMMAND_COUNT}
    with Cluster(shard_count=1, router_count=2, **settings) as cluster:
        client, observer = cluster.connect(0), cluster.connect(1)
        accounts = client.bank.create_collection("accounts")
        names = ["committed", "aborted", "refused", "invalid maxTimeMS", "unknown command"]
        sessions = {name: client.start_session() for name in names}
        for name, session in sessions.items():
            session.start_transaction()
            accounts.insert_one({"_id": name}, session=session)
        for name, command in [
            ("invalid maxTimeMS", {"find": "accounts", "maxTimeMS": -1}),
            ("unknown command", {"unknown": 1}),
        ]:
            assert find_failure(client.bank.command, command, session=sessions[name])

        connections = occupy_router(cluster, lambda: find_failure(accounts.find_one))
        violations = []
        error = find_failure(accounts.insert_one, {}, session=sessions["refused"])
        if error.details["errorLabels"] != ["SystemOverloadedError", "TransientTransactionError"]:
            violations.append(f"a refused statement has the labels {error.details['errorLabels']}")
        if error := find_failure(sessions["committed"].commit_transaction):
            violations.append(f"a commit failed with code {error.code}")
        sessions["aborted"].abort_transaction()
        try:
            wait_until(
                lambda: not observer.admin.command("listTransactions")["transactions"],
                "the end of all transactions",
                timeout_s=20,
            )
        except TimeoutError:
            violations.append("transactions hold their locks after an abort or a failed statement")
        for connection in connections:
            connection.close()
        wait_until(lambda: not find_failure(accounts.find_one), "the router to serve a read")
        for name in names[2:]:
            find_failure(sessions[name].commit_transaction)
        stored_names = observer.bank.accounts.distinct("_id")
        if stored_names != ["committed"]:
            violations.append(f"the transactions {stored_names} have committed")
        return "; ".join(violations) or None


run_case(check_transactions)
