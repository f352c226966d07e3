"""A stream whose start time is in the future omits the writes of a shard added before then (S2).

Usage: future_stream_misses_added_shard.py [removal | previous-router] [--control]

Expected: an event for each of the 20 inserts after the start time. Got: only those of shard0, and
no error. The control adds the shard before it opens the stream.
removal: an earlier shard is removed before the start time, and the stream must not wait for it.
previous-router: the router runs WAYBILL_PREVIOUS.
"""

import os
import sys
import time

from bson import Timestamp
from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo.monitoring import CommandListener

DOCUMENT_COUNT = 20
START_DELAY_S = 8
IS_ADDED_FIRST = IS_CONTROL or "removal" in sys.argv


class FailureRecorder(CommandListener):
    """Records the errors after which the driver resumes the stream by itself."""

    def __init__(self):
        self.errors = []

    def started(self, event):
        pass

    def succeeded(self, event):
        pass

    def failed(self, event):
        if event.command_name == "getMore":
            self.errors.append(event.failure)


def remove_shard(cluster, client, name):
    members = cluster.wait_for_members(name)
    wait_until(
        lambda: client.admin.command("removeShard", name)["state"] == "completed", "the removal"
    )
    for member in members:
        cluster.kill_node(member)


def check_stream():
    failures = FailureRecorder()
    binary = os.environ["WAYBILL_PREVIOUS"] if "previous-router" in sys.argv else None
    with Cluster(shard_count=1, router_count=1, binary=binary, balancer_enabled="false") as cluster:
        cluster.binary = None
        for node in cluster.list_nodes() if binary else []:
            if node["role"] != "router":
                cluster.kill_node(node)
                cluster.start_node(node)
        client = cluster.connect(event_listeners=[failures])
        parcels = client.tracking.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        client.admin.command("split", parcels.full_name, middle={"_id": DOCUMENT_COUNT // 2})
        if IS_ADDED_FIRST:
            cluster.run("add-shard")
        start_seconds = int(time.time()) + START_DELAY_S
        start_time = Timestamp(start_seconds, 0)
        with parcels.watch(start_at_operation_time=start_time, max_await_time_ms=200) as stream:
            if not IS_ADDED_FIRST:
                cluster.run("add-shard")
            if "removal" in sys.argv:
                assert stream.try_next() is None
                remove_shard(cluster, client, "shard1")
            else:
                client.admin.command("moveChunk", parcels.full_name, find={"_id": 0}, to="shard1")
            assert time.time() < start_seconds, "the set-up outlasted START_DELAY_S"
            while time.time() < start_seconds + 2:
                assert stream.try_next() is None
            for key in range(DOCUMENT_COUNT):
                parcels.insert_one({"_id": key})
            keys = []
            deadline = time.monotonic() + 5
            while len(keys) < DOCUMENT_COUNT and time.monotonic() < deadline:
                if event := stream.try_next():
                    keys.append(event["documentKey"]["_id"])
        if keys != list(range(DOCUMENT_COUNT)):
            return f"{DOCUMENT_COUNT} inserts gave events only for the keys {keys}"
        if failures.errors:
            return f"the stream failed with {failures.errors[0]}"
    return None


run_case(check_stream)
