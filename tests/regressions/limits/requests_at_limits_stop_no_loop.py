"""L10, L11, X12: no request within the limits costs a replica set its primary, or stops a router.

Usage: requests_at_limits_stop_no_loop.py GROUP [NAME...]

Sends the requests of one group of limit_requests.py, plainly and then in a transaction, while the
shard records previous versions. A busy host causes elections too, so a request is the cause only if
one follows each of its ATTEMPT_COUNT executions. Prints each node's longest reply time.
"""

import itertools
import multiprocessing
import socket
import sys
import threading
import time

from harness import Cluster, run_case, wait_until
from limit_requests import GROUPS
from pymongo.errors import OperationFailure, PyMongoError

ATTEMPT_COUNT = 3
MAX_ROUTER_DELAY_S = 1.0
# An election that a stall causes has ended by then.
SETTLING_S = 0.4


def measure_delays(ports, delays):
    """Runs in its own process, which the encoding of large requests does not delay."""

    def poll_node(index):
        while True:
            start_time = time.monotonic()
            with socket.create_connection(("127.0.0.1", ports[index])) as connection:
                connection.sendall(b"GET /health HTTP/1.0\r\n\r\n")
                connection.recv(4096)
            delays[index] = max(delays[index], time.monotonic() - start_time)
            time.sleep(0.02)

    for index in range(len(ports)):
        threading.Thread(target=poll_node, args=[index], daemon=True).start()
    multiprocessing.parent_process().join()


class Observer:
    def __init__(self, cluster):
        self.cluster = cluster
        self.nodes = cluster.list_nodes()
        self.delays = multiprocessing.RawArray("d", len(self.nodes))
        ports = [node["metrics_port"] for node in self.nodes]
        self.process = multiprocessing.Process(target=measure_delays, args=[ports, self.delays])
        self.process.start()

    def sum_terms(self):
        for set_name in ["shard0", "config"]:
            self.cluster.wait_for_members(set_name)
        return sum(node["term"] for node in self.cluster.list_nodes() if node["state"] == "primary")

    def observe_request(self, label, send_request):
        """Returns a description of the harm that followed `send_request`, or None."""
        first_terms = self.sum_terms()
        self.delays[:] = [0] * len(self.nodes)
        start_time = time.monotonic()
        failure = None
        try:
            send_request()
        except PyMongoError as error:
            failure = str(error)[:200]
        duration_s = time.monotonic() - start_time
        time.sleep(SETTLING_S)
        election_count = self.sum_terms() - first_terms
        delays = {node["name"]: delay for node, delay in zip(self.nodes, self.delays, strict=True)}
        slow_nodes = [f"{name} {delay:.2f} s" for name, delay in delays.items() if delay > 0.05]
        print(f"{label}: {duration_s:.1f} s, {election_count} elections", *slow_nodes, sep="; ")
        if failure:
            print(f"  {failure}")
            return f"{label} failed: {failure}"
        if election_count > 0:
            return f"{label} caused elections"
        return f"{label} stopped the router" if delays["router-0"] > MAX_ROUTER_DELAY_S else None


def execute_request(observer, database, request, is_transaction):
    collection = database.items
    wait_until(lambda: try_set_up(database, request), f"the set-up of {request.name}")

    def send_request():
        with database.client.start_session() as session:
            if is_transaction:
                session.start_transaction()
            try:
                request.send(collection, session)
            except OperationFailure as error:
                if get_code(error) not in request.refusal_codes:
                    raise
                return
            if is_transaction:
                session.commit_transaction()
        # It waits for the entry that applies a commit.
        collection.find_one({"_id": "absent"})

    label = f"{request.name}{' in a transaction' if is_transaction else ''}"
    return observer.observe_request(label, send_request)


def get_code(error):
    return (error.details.get("writeErrors") or [error.details])[0].get("code")


def try_set_up(database, request):
    try:
        database.client.drop_database(database)
        database.create_collection("items")
        request.set_up(database.items)
        with database.client.start_session(snapshot=True) as session:
            database.items.find_one({"_id": "absent"}, session=session)
    except PyMongoError as error:
        print(f"  set-up: {str(error)[:200]}")
        return False
    return True


def check_requests():
    group, *names = sys.argv[1:]
    requests = [request for request in GROUPS[group] if not names or request.name in names]
    assert requests, f"no request of {group} is among {names}"
    violations = []
    with Cluster(shard_count=1, router_count=1, balancer_enabled="false") as cluster:
        observer = Observer(cluster)
        database = cluster.connect().test
        try:
            for request, is_transaction in itertools.product(requests, [False, True]):
                if is_transaction and not request.is_transactional:
                    continue
                for _ in range(ATTEMPT_COUNT):
                    violation = execute_request(observer, database, request, is_transaction)
                    if violation is None:
                        break
                violations.append(violation)
        finally:
            observer.process.kill()
    return "; ".join(filter(None, violations)) or None


sys.stdout.reconfigure(line_buffering=True)
run_case(check_requests)
