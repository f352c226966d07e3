"""Three ways past the documented access rules.

Usage: access_control_gaps.py [star|db_admin|archiver] [--control]

star: a user with `read` on admin and on the ordinary database named "*" opens a cluster-wide change
stream.
  Expected (A4, A6): code 13, or a refusal of the grant. Got: other databases' documents. --control
  grants "other" in place of "*".
db_admin: a `dbAdmin` builds a unique index whose partial filter selects two documents that share
the indexed value.
  Expected (A4, "no documents"): an error without stored values. Got: the value. --control builds
  the index without `unique`.
archiver: /metrics of `waybill archive` is requested without the token on a cluster with
credentials.
  Expected (A1, A2): 401. Got: 200. --control asks a router's HTTP port.
"""

import http.client
import os
import ssl
import subprocess
import sys

from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case, wait_until
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

SECRET = "123-45-6789"


def check_star(cluster):
    try:
        cluster.create_user("reader", ("read", "admin"), ("read", "other" if IS_CONTROL else "*"))
        stream = cluster.log_in("reader").watch(max_await_time_ms=3000)
    except OperationFailure as error:
        print(error.details["errmsg"])
        return None
    cluster.log_in_as_root().payroll.people.insert_one({"number": SECRET})
    event = stream.try_next() or stream.try_next()
    return event and f"a user without a role on payroll received {event['fullDocument']}"


def check_db_admin(cluster):
    cluster.log_in_as_root().payroll.people.insert_many(
        [{"name": name, "number": SECRET} for name in ("a", "b")]
    )
    cluster.create_user("owner", ("dbAdmin", "payroll"))
    try:
        cluster.log_in("owner").payroll.people.create_index(
            "number", unique=not IS_CONTROL, partialFilterExpression={"name": {"$in": ["a", "b"]}}
        )
    except OperationFailure as error:
        if SECRET in str(error.details):
            return f"dbAdmin received {error.details['errmsg']}"
    return None


def check_archiver(cluster):
    port = cluster.get_node("router-0")["metrics_port"] if IS_CONTROL else BASE_PORT + 150
    context = ssl.create_default_context(cafile=os.path.join(cluster.credentials, "authority.pem"))

    def get_status_code():
        try:
            connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=5)
            connection.request("GET", "/metrics")
            return connection.getresponse().status
        except OSError:
            return None

    archiver = subprocess.Popen(
        [
            WAYBILL,
            "archive",
            "--directory",
            cluster.directory,
            "--output",
            os.path.join(cluster.root, "archive"),
            "--metrics-address",
            f"127.0.0.1:{BASE_PORT + 150}",
        ]
    )
    try:
        return (
            "/metrics answered 200 without the token"
            if wait_until(get_status_code, "the HTTP port") == 200
            else None
        )
    finally:
        archiver.kill()
        archiver.wait()


def case():
    name = next((argument for argument in sys.argv[1:] if not argument.startswith("--")), "star")
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        return {"star": check_star, "db_admin": check_db_admin, "archiver": check_archiver}[name](
            cluster
        )


run_case(case)
