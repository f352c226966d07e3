"""Large writes that wait behind a fence make large writes to another collection fail.

The config service is paused during a move, so the range stays fenced. Three clients write 5 MiB to
that range. Expected (M3, T2, L11): a 5 MiB write to another collection of the donor completes at
once. --control sends 3 MiB to the fenced range instead, which is below the router's threshold.
"""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

MEBIBYTE = 1 << 20
FENCED_WRITER_COUNT = 3
MAX_WRITE_DURATION_S = 2
# Shorter than the default of 10 s, which gives the same error after 30 s.
REQUEST_TIMEOUT_MS = 4000


def signal_config_members(deployment, signal_number):
    for member in deployment.sets["config"]:
        member.process.send_signal(signal_number)


def move_range(client, collection, shard):
    client.admin.command("moveChunk", collection.full_name, find={"_id": 0}, to=shard)


def is_fenced(database):
    try:
        database.command("update", "parcels", updates=[{"q": {"_id": 0}, "u": {}}], maxTimeMS=400)
    except OperationFailure:
        return True
    return False


def pause_config_during_fence(deployment, client, executor):
    parcels = client.tracking.parcels
    for _ in range(100):
        start_time = time.monotonic()
        move_range(client, parcels, "shard0")
        move_duration_s = time.monotonic() - start_time
        assert not is_fenced(client.tracking)
        move = executor.submit(move_range, client, parcels, "shard1")
        time.sleep(random.uniform(0, max(move_duration_s, 0.02)))
        signal_config_members(deployment, signal.SIGSTOP)
        time.sleep(0.1)
        if is_fenced(client.tracking):
            return
        signal_config_members(deployment, signal.SIGCONT)
        move.result()
    raise AssertionError("no pause of the config service left the range fenced")


def write_document(collection, key, byte_count):
    """Returns the duration in seconds, and the error or None."""
    start_time, failure = time.monotonic(), None
    try:
        collection.replace_one({"_id": key}, {"image": random.randbytes(byte_count)}, upsert=True)
    except OperationFailure as error:
        failure = f"code {error.code}: {error.details['errmsg']}"
    return round(time.monotonic() - start_time, 2), failure


def case():
    settings = {"balancer_enabled": False, "request_timeout_ms": REQUEST_TIMEOUT_MS}
    with Deployment(shard_count=2, router_count=1, **settings) as deployment:
        client = deployment.connect()
        parcels, labels = client.tracking.parcels, client.tracking.labels
        for collection in (parcels, labels):
            client.admin.command("shardCollection", collection.full_name, key={"_id": 1})
            move_range(client, collection, "shard0")
            collection.insert_one({"_id": 0})
        executor = ThreadPoolExecutor(FENCED_WRITER_COUNT + 1)
        pause_config_during_fence(deployment, client, executor)
        result = write_document(labels, 0, 5 * MEBIBYTE)
        print(f"with the fence alone: {result}")
        assert result[1] is None
        for key in range(FENCED_WRITER_COUNT):
            executor.submit(write_document, parcels, key, (3 if IS_CONTROL else 5) * MEBIBYTE)
        time.sleep(1)
        print(f"a small write beside the fenced writes: {write_document(labels, 1, 100)}")
        duration_s, failure = write_document(labels, 0, 5 * MEBIBYTE)
        print(f"a large write beside the fenced writes: {duration_s, failure}")
        signal_config_members(deployment, signal.SIGCONT)
        if failure or duration_s > MAX_WRITE_DURATION_S:
            return f"a write to an unfenced collection took {duration_s} s; error: {failure}"
    return None


run_case(case)
