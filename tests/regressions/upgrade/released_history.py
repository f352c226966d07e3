"""The log, archive, backup and resume tokens of a release continue under this one.

Usage: released_history.py COMMIT

The release takes a backup, and archives later writes, a range move and a rename. Expected: its
archive rolls forward, this release continues that archive, and every token resumes.
"""

import json
import os
import sys
from pathlib import Path

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, run_case
from saved_state import SavedCluster

COMMIT = sys.argv[1]
KEYS = list(range(20))
METRICS_PORT = BASE_PORT + 190


def create_state(cluster):
    client = cluster.connect()
    client.admin.command("enableSharding", "app", primaryShard="shard0")
    client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
    client.app.parcels.insert_many({"_id": key, "scans": 0} for key in KEYS)
    client.app.staged.insert_one({"_id": "depot"})
    archiver = Archiver(cluster, METRICS_PORT)
    archiver.start(cluster.binary)
    try:
        archiver.wait_for_present()
        take_backup(cluster, binary=cluster.binary)
        with client.app.parcels.watch() as stream:
            tokens = [stream.resume_token]
            for key in KEYS:
                client.app.parcels.update_one({"_id": key}, {"$inc": {"scans": 1}})
                tokens.append(stream.next()["_id"])
                if key == 12:
                    client.admin.command("split", "app.parcels", middle={"_id": 10})
                    client.admin.command("moveChunk", "app.parcels", find={"_id": 10}, to="shard1")
        client.app.staged.rename("depots")
        archiver.wait_for_present()
    finally:
        archiver.stop()
    Path(cluster.root, "tokens.json").write_text(json.dumps(tokens))


def check_roll_forward(cluster, name, extra_documents):
    backup, archive, output = (os.path.join(cluster.root, n) for n in ("backup", "archive", name))
    result = roll_forward(backup, archive, output)
    if result.returncode != 0:
        return f"roll-forward exited with {result.returncode}: {result.stderr}"
    expected = [{"_id": key, "scans": 1} for key in KEYS] + [{"_id": "depot"}, *extra_documents]
    documents = read_backup_documents(output)
    if sorted(documents, key=str) != sorted(expected, key=str):
        return f"the roll-forward of the {name} archive has {documents}"
    return None


def case():
    with SavedCluster(
        f"history_of_{COMMIT}", COMMIT, create_state, 2, balancer_enabled="false"
    ) as cluster:
        if violation := check_roll_forward(cluster, "saved", []):
            return violation
        cluster.start_nodes_with_history()
        parcels = cluster.connect(timeoutMS=20000).app.parcels
        parcels.insert_one({"_id": 100})
        tokens = json.loads(Path(cluster.root, "tokens.json").read_text())
        for index, token in enumerate(tokens):
            expected = [*KEYS[index:], 100]
            with parcels.watch(resume_after=token) as stream:
                keys = [stream.next()["documentKey"]["_id"] for _ in expected]
            if keys != expected:
                return f"token {index} led to the keys {keys}, expected {expected}"
        with Archiver(cluster, METRICS_PORT) as archiver:
            archiver.wait_for_present()
        return check_roll_forward(cluster, "continued", [{"_id": 100}])


run_case(case)
