"""Ordinary updates of a dropped collection saturate the config service, so the collection cannot be
recreated in time.

10,000 connections on two routers send retryable `updateOne` in a closed loop, as drivers do by
default. An operator drops the collection, and 5 s later creates a user and shards the collection
again.
Expected (M4, T7, B8): both commands succeed promptly, and each update ends within
request_timeout_ms, 10 s, or fails.
Got: every update of a missing collection is one config log entry, and the log commits one entry at
a time. The updates fall to a few hundred per second and wait without a timeout. Every other catalog
change waits behind them for many seconds or is refused.
--control drops and recreates another collection under the same load.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError
from update_load import UpdateLoad

MAX_COMMAND_SECONDS = 5
MAX_UPDATE_SECONDS = 20


def run_recreation():
    load = UpdateLoad()
    with Cluster(shard_count=1, router_count=2) as cluster:
        with cluster.connect() as client:
            for name in ("shipments", "other"):
                client.admin.command("shardCollection", f"freight.{name}", key={"_id": 1})
        load.start_updates()
        client = cluster.connect(socketTimeoutMS=30_000)
        name = "other" if IS_CONTROL else "shipments"
        client.freight[name].drop()
        time.sleep(5)
        failures = []
        for command in (
            {"createUser": "operator", "pwd": "password", "roles": []},
            {"shardCollection": f"freight.{name}", "key": {"_id": 1}},
        ):
            start_time, outcome = time.monotonic(), "ok"
            try:
                client.admin.command(command)
            except PyMongoError as error:
                outcome = str(error)[:100]
            summary = (
                f"{next(iter(command))}: {outcome} after {time.monotonic() - start_time:.1f} s"
            )
            print(summary)
            if outcome != "ok" or time.monotonic() - start_time > MAX_COMMAND_SECONDS:
                failures.append(summary)
        max_seconds, codes = load.stop_updates()
        print(f"longest update: {max_seconds:.1f} s; codes on its router: {codes}")
        if max_seconds > MAX_UPDATE_SECONDS:
            failures.append(f"an update waited {max_seconds:.1f} s")
        return "; ".join(failures) or None


run_case(run_recreation)
