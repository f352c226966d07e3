"""A closed loop of retryable updates of freight.shipments on many connections."""

import collections
import multiprocessing
import os
import resource
import selectors
import socket
import time

import bson
from harness import BASE_PORT
from node_monitor import encode_message, receive_reply

CONNECTION_COUNT = 5000  # Per router.
ROUTER_COUNT = 2


def run_updates(port, is_ready, should_stop, results):
    selector = selectors.DefaultSelector()

    def send_update(connection, session):
        session.update(number=session["number"] + 1, start_time=time.monotonic())
        statement = {"q": {"_id": os.urandom(4).hex()}, "u": {"$inc": {"scans": 1}}}
        command = {
            "update": "shipments",
            "updates": [statement],
            "lsid": {"id": session["id"]},
            "txnNumber": bson.Int64(session["number"]),
        }
        connection.sendall(encode_message({**command, "$db": "freight"}))

    for _ in range(CONNECTION_COUNT):
        connection = socket.create_connection(("127.0.0.1", port))
        send_update(
            connection,
            selector.register(
                connection,
                selectors.EVENT_READ,
                {"id": bson.Binary(os.urandom(16), 4), "number": 0},
            ).data,
        )
    is_ready.release()
    codes = collections.Counter()
    max_seconds = 0
    deadline = time.monotonic() + 120
    while not should_stop.is_set() and time.monotonic() < deadline:
        for key, _ in selector.select(0.1):
            codes[bson.decode(receive_reply(key.fileobj)).get("code", 0)] += 1
            max_seconds = max(max_seconds, time.monotonic() - key.data["start_time"])
            send_update(key.fileobj, key.data)
    waits = [time.monotonic() - key.data["start_time"] for key in selector.get_map().values()]
    results.put((max(max_seconds, *waits), dict(codes)))


class UpdateLoad:
    def __init__(self):
        """Must precede the start of the cluster, whose routers inherit the limit on open files."""
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2
        )
        self.should_stop, self.results = multiprocessing.Event(), multiprocessing.Queue()

    def start_updates(self):
        is_ready = multiprocessing.Semaphore(0)
        for index in range(ROUTER_COUNT):
            arguments = (BASE_PORT + index, is_ready, self.should_stop, self.results)
            multiprocessing.Process(target=run_updates, args=arguments, daemon=True).start()
        assert all(is_ready.acquire(timeout=60) for _ in range(ROUTER_COUNT))

    def stop_updates(self):
        """Returns the longest update in seconds, and the counts of reply codes on its router."""
        self.should_stop.set()
        return max(
            (self.results.get(timeout=30) for _ in range(ROUTER_COUNT)),
            key=lambda result: result[0],
        )
