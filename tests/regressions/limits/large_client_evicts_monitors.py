"""At max_connection_count, one large authenticated client evicts the monitors of small clients.

Expected (L10): the largest client is evicted or refused, and the small clients keep their
connections.
--control: the large client stays below the limit.
"""

import collections
import threading
import time

from harness import IS_CONTROL, run_case
from pymongo import monitoring
from pymongo.errors import PyMongoError
from secure_cluster import SecureCluster

MAX_CONNECTION_COUNT = 200
# Each has two monitoring connections, which never log in, and one pooled connection.
SMALL_CLIENT_COUNT = 40
LARGE_POOL_SIZE = 50 if IS_CONTROL else 200


class HeartbeatCounter(monitoring.ServerHeartbeatListener):
    failure_count = 0

    def started(self, event):
        pass

    def succeeded(self, event):
        pass

    def failed(self, event):
        self.failure_count += 1


def case():
    heartbeats = HeartbeatCounter()
    with SecureCluster(1, 1, max_connection_count=MAX_CONNECTION_COUNT) as cluster:
        cluster.create_user("service", ("readWrite", "app"))
        cluster.create_user("batch", ("readWrite", "app"))
        clients = [
            cluster.log_in(
                "service",
                appname=f"service{index}",
                heartbeatFrequencyMS=1000,
                event_listeners=[heartbeats],
            )
            for index in range(SMALL_CLIENT_COUNT)
        ]
        for index, client in enumerate(clients):
            client.app.items.insert_one({"_id": index, "count": 0})
        time.sleep(3)
        outcomes, is_stopped = collections.Counter(), threading.Event()

        def run_updates(index):
            while not is_stopped.wait(0.02):
                try:
                    clients[index].app.items.update_many({"_id": index}, {"$inc": {"count": 1}})
                    list(clients[index].app.items.find({"_id": index}))
                    outcomes["ok"] += 1
                except PyMongoError as error:
                    outcomes[f"{type(error).__name__} {getattr(error, 'code', '')}"] += 1

        def run_slow_commands():
            while not is_stopped.is_set():
                try:
                    with large_client.app.other.watch(max_await_time_ms=3000) as stream:
                        stream.try_next()
                except PyMongoError:
                    time.sleep(0.2)

        large_client = cluster.log_in(
            "batch", appname="batch", maxPoolSize=LARGE_POOL_SIZE, maxConnecting=20
        )
        threads = [
            threading.Thread(target=run_updates, args=(index,), daemon=True)
            for index in range(SMALL_CLIENT_COUNT)
        ] + [
            threading.Thread(target=run_slow_commands, daemon=True) for _ in range(LARGE_POOL_SIZE)
        ]
        for thread in threads:
            thread.start()
        time.sleep(12)
        is_stopped.set()
        print(dict(outcomes), "failed heartbeats:", heartbeats.failure_count)
        if heartbeats.failure_count:
            return f"{heartbeats.failure_count} heartbeats of the small clients failed"


run_case(case)
