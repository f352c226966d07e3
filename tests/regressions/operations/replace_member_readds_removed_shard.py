"""replace-member ends with an addShard, which undoes a removeShard that completed during the copy.

Steps: shard1 has a dead member and is being removed. Run `replace-member --settings`. While the
successor copies, removeShard answers `completed`. The replacement ends. As operations.md says, stop
shard1's members and delete their data.

Expected: shard1 stays removed, and no document is lost (M10, M11, B1).
Got: shard1 is registered again and not draining. The balancer moves ranges to it, whose
documents are then deleted.
--control lets the replacement end before removeShard completes.
"""

import os
import shutil
import subprocess
import time

from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case, wait_until
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = 2000


def start_successor(cluster):
    address = f"127.0.0.1:{BASE_PORT + 100}"
    command = [
        WAYBILL,
        "shard",
        "--settings",
        f"{cluster.directory}/run/shard1-2.toml",
        "--name",
        "shard1-3",
        "--listen",
        address,
        "--metrics-listen",
        f"127.0.0.1:{BASE_PORT + 101}",
        "--data-directory",
        f"{cluster.root}/shard1-3",
        "--pid-file",
        f"{cluster.root}/shard1-3.pid",
    ]
    with open(f"{cluster.root}/shard1-3.log", "w") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
    wait_until(
        lambda: "node_started" in open(f"{cluster.root}/shard1-3.log").read(), "shard1-3 to start"
    )
    return process, f"shard1-3={address}"


def count_ranges(client):
    return client.config.chunks.count_documents({"shard": "shard1"})


def check_cluster(cluster, processes):
    client = cluster.connect(retryReads=False)
    client.admin.command("enableSharding", "app", primaryShard="shard0")
    client.admin.command("shardCollection", "app.items", key={"_id": "hashed"})
    client.app.items.insert_many(
        [{"_id": index, "data": os.urandom(2000)} for index in range(DOCUMENT_COUNT)]
    )
    # These rewrites only make the successor's catch-up last for a moment.
    for _ in range(40):
        client.app.items.update_many({}, {"$set": {"data": os.urandom(2000)}})
    cluster.kill_node(cluster.get_node("shard1-2"))
    client.admin.command("removeShard", "shard1")
    wait_until(lambda: count_ranges(client) == 0, "shard1 to drain")
    time.sleep(1)

    successor, successor_argument = start_successor(cluster)
    processes.append(successor)
    replacement = subprocess.Popen(
        [
            WAYBILL,
            "cluster",
            "replace-member",
            "--settings",
            f"{cluster.directory}/run/router-0.toml",
            "shard1-2",
            "--with",
            successor_argument,
        ]
    )
    processes.append(replacement)
    wait_until(
        lambda: '"following"' in open(f"{cluster.root}/shard1-3.log").read(),
        "shard1-3 to begin its catch-up",
    )
    if IS_CONTROL:
        replacement.wait(120)
    wait_until(
        lambda: client.admin.command("removeShard", "shard1")["state"] == "completed", "the removal"
    )
    assert IS_CONTROL or replacement.poll() is None, "the replacement ended before the removal"
    print("replace-member exited with", replacement.wait(120))
    shards = client.admin.command("listShards")["shards"]
    print("listShards:", [(shard["_id"], shard.get("draining", False)) for shard in shards])
    if len(shards) == 1:
        assert len(list(client.app.items.find({}, {"_id": 1}))) == DOCUMENT_COUNT
        return None

    wait_until(lambda: count_ranges(client) > 0, "the balancer to move a range to shard1")
    time.sleep(2)
    successor.kill()
    for name in ("shard1-0", "shard1-1"):
        member = cluster.get_node(name)
        cluster.kill_node(member)
        shutil.rmtree(member["data_directory"])
    try:
        documents = list(client.app.items.find({}, {"_id": 1}, max_time_ms=3000))
        outcome = f"returns {len(documents)} documents"
    except PyMongoError as error:
        outcome = f"fails: {str(error)[:120]}"
    return (
        f"the removed shard1 is registered and owns {count_ranges(client)} ranges; find {outcome}"
    )


def case():
    processes = []
    with Cluster(shard_count=2, router_count=1) as cluster:
        try:
            return check_cluster(cluster, processes)
        finally:
            for process in processes:
                process.kill()
                process.wait()


run_case(case)
