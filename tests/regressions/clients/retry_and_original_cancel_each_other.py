"""A driver's retry and its still running original cancel each other's searches, for 10 s.

Usage: retry_and_original_cancel_each_other.py [--control]

An updateOne without the shard key searches for about a second. A proxy breaks the driver's
connection meanwhile, and the router does not learn of that, as when a firewall drops a flow.
Expected (W4, E3): the driver's retry succeeds, in about the time of two searches.
--control closes the router's side too, which stops the original.
"""

import socket
import threading
import time

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import PyMongoError

PARCEL_COUNT = 200_000
PROXY_PORT = BASE_PORT + 99
# The index bounds only `scans`, so the search fetches every parcel.
QUERY = {"scans": {"$gte": 0}, "reference": PARCEL_COUNT - 1}
UPDATE = {"$inc": {"count": 1}}


def forward_bytes(source, target, break_delays_s=None):
    """Breaks the connection after an update if `break_delays_s` has an element."""
    try:
        while data := source.recv(65536):
            target.sendall(data)
            if break_delays_s and b"updates" in data:
                time.sleep(break_delays_s.pop())
                source.shutdown(socket.SHUT_RDWR)
                if not IS_CONTROL:
                    time.sleep(60)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def run_proxy(listener, break_delays_s):
    while True:
        client = listener.accept()[0]
        try:
            router = socket.create_connection(("127.0.0.1", BASE_PORT))
        except OSError:
            client.close()
            continue
        for arguments in [(client, router, break_delays_s), (router, client)]:
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def case():
    with Cluster(shard_count=2, router_count=1, balancer_enabled="false") as cluster:
        break_delays_s = []
        listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=run_proxy, args=(listener, break_delays_s), daemon=True).start()
        client = cluster.connect()
        client.admin.command("shardCollection", "tracking.parcels", key={"_id": "hashed"})
        client.tracking.parcels.create_index("scans")
        client.tracking.parcels.insert_many(
            [
                {"_id": key, "scans": [key, key + 1], "reference": key}
                for key in range(PARCEL_COUNT)
            ],
            ordered=False,
        )
        parcels = MongoClient("127.0.0.1", PROXY_PORT).tracking.parcels
        for _ in range(2):
            start_time = time.monotonic()
            parcels.update_one(QUERY, UPDATE)
            search_duration_s = time.monotonic() - start_time
        print(f"without a fault the write takes {search_duration_s:.2f} s")
        break_delays_s.append(0.1)
        start_time = time.monotonic()
        try:
            assert parcels.update_one(QUERY, UPDATE).modified_count == 1
        except PyMongoError as error:
            # The driver raises the first error if the retry's has NoWritesPerformed.
            duration_s = time.monotonic() - start_time
            return f"failed after {duration_s:.0f} s: {str(error.__cause__ or error)[:130]}"
        duration_s = time.monotonic() - start_time
        print(f"with its retry it takes {duration_s:.2f} s")
        is_slow = duration_s > max(5, 6 * search_duration_s)
        return f"the retried write took {duration_s:.0f} s" if is_slow else None


run_case(case)
