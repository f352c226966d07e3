"""Promise U2: the script of docs/moving_from_mongodb.md replays the writes during the copy.

Trigger: the source, a MongoDB replica set, takes writes while the script starts. The first batch of
its stream then holds an event, `stream.resume_token` is None, and the replay starts only when Enter
is pressed. This case runs the script as the manual prints it. The control has no concurrent writer.
"""

import contextlib
import os
import re
import subprocess
import sys
import threading
from pathlib import Path

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, wait_until
from pymongo import MongoClient

ROOT = Path(__file__).resolve().parents[3]
SOURCE_PORT = BASE_PORT + 190
ROUND_COUNT = 40
WRITER_COUNT = 0 if IS_CONTROL else 4


@contextlib.contextmanager
def start_source(directory):
    os.makedirs(directory)
    process = subprocess.Popen(
        [
            ROOT / "build/peers/mongodb/bin/mongod",
            f"--dbpath={directory}",
            f"--port={SOURCE_PORT}",
            "--replSet=source",
            "--oplogSize=100",
            "--nounixsocket",
            "--wiredTigerCacheSizeGB=0.25",
        ],
        stdout=subprocess.DEVNULL,
    )
    try:
        client = MongoClient("127.0.0.1", SOURCE_PORT, directConnection=True)
        members = [{"_id": 0, "host": f"127.0.0.1:{SOURCE_PORT}"}]
        client.admin.command("replSetInitiate", {"_id": "source", "members": members})
        wait_until(lambda: client.admin.command("hello")["isWritablePrimary"], "a source primary")
        yield client
    finally:
        process.kill()
        process.wait()


def insert_until_stopped(source, stop):
    while not stop.is_set():
        source.insert_one({"status": "new"})


@contextlib.contextmanager
def run_writers(source):
    stop = threading.Event()
    writers = [
        threading.Thread(target=insert_until_stopped, args=(source, stop))
        for _ in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    try:
        yield
    finally:
        stop.set()
        for writer in writers:
            writer.join()


def start_manual_script():
    page = (ROOT / "docs/moving_from_mongodb.md").read_text()
    return subprocess.Popen(
        [sys.executable, "-u", "-c", re.search(r"```python\n(.*?)```", page, re.DOTALL)[1]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={
            **os.environ,
            "SOURCE": f"mongodb://127.0.0.1:{SOURCE_PORT}/?replicaSet=source",
            "TARGET": f"mongodb://127.0.0.1:{BASE_PORT}/",
        },
    )


def is_write_lost(source, target, round_number):
    def has_caught_up():
        source.update_one({"_id": f"last {round_number}"}, {"$inc": {"count": 1}}, upsert=True)
        return target.find_one({"_id": f"last {round_number}"})

    with run_writers(source):
        script = start_manual_script()
        prompt = script.stdout.read1()
    try:
        if not prompt:
            raise RuntimeError("the manual's script ended before its prompt")
        source.insert_one({"_id": f"during copy {round_number}"})
        threading.Thread(target=script.stdout.read, daemon=True).start()
        script.stdin.write(b"\n")
        script.stdin.flush()
        wait_until(has_caught_up, "the replay of the last write")
    finally:
        script.kill()
        script.wait()
    return target.find_one({"_id": f"during copy {round_number}"}) is None


def check_replay():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        start_source(f"{cluster.root}/source") as client,
    ):
        source, target = client.tracking.shipments, cluster.connect().tracking.shipments
        source.insert_one({})
        for number in range(ROUND_COUNT):
            if is_write_lost(source, target, number):
                return f"start {number + 1} of the script never replayed the write during the copy"
    return None


if __name__ == "__main__":
    run_case(check_replay)
