"""A shard that forms from empty disks at the first start after the upgrade accepts writes and
ranges.

Steps: stop a cluster of b21c06d; the hosts of shard1 reboot and their volumes are not
mounted; start this release; create a collection on shard1 and insert; let the balancer run; then
put the original directories back and delete the markers, as "A lost replica set" in operations.md
says.

Expected: the empty set is refused (R5), and putting the directories back recovers everything (V3).
Got: it acknowledges writes and takes ranges from shard0, and both are lost. --control starts from
this release.
"""

import glob
import os
import shutil
import time

from harness import IS_CONTROL, run_case
from pymongo.errors import PyMongoError
from saved_state import SavedCluster

DOCUMENT_COUNT = 2000


def remove_markers(marker_directory):
    for path in glob.glob(f"{marker_directory}/*/shard1-*"):
        os.remove(path)


def count_documents(collection):
    try:
        return len(list(collection.find({}, {"_id": 1})))
    except PyMongoError as error:
        return f"an error ({str(error)[:140]})"


def create_state(cluster):
    client = cluster.connect(timeoutMS=5000)
    client.admin.command("enableSharding", "first", primaryShard="shard0")
    client.admin.command("enableSharding", "second", primaryShard="shard1")
    client.admin.command("shardCollection", "first.items", key={"_id": 1})
    client.first.items.insert_many(
        [{"_id": index, "data": bytes(2000)} for index in range(DOCUMENT_COUNT)]
    )
    client.second.old.insert_one({})


def check_cluster(cluster, marker_directory):
    members = [
        {"name": name, "data_directory": os.path.join(cluster.directory, name)}
        for name in ("shard1-0", "shard1-1", "shard1-2")
    ]
    remove_markers(marker_directory)
    for member in members:
        os.rename(member["data_directory"], member["data_directory"] + ".volume")
    cluster.run("start")

    client = cluster.connect(timeoutMS=5000)
    try:
        client.second.new.insert_one({})
        is_acknowledged = True
    except PyMongoError:
        is_acknowledged = False
    client.admin.command("balancerStart")
    time.sleep(8)
    client.admin.command("balancerStop")
    print(
        "status exits with",
        cluster.run("status", check=False).returncode,
        "; acknowledged:",
        is_acknowledged,
        "; ranges on shard1:",
        client.config.chunks.count_documents({"shard": "shard1"}),
    )

    for member in members:
        cluster.run("stop-node", member["name"])
    for member in members:
        shutil.rmtree(member["data_directory"])
        os.rename(member["data_directory"] + ".volume", member["data_directory"])
    remove_markers(marker_directory)
    cluster.run("start")
    time.sleep(3)
    print("second.old:", count_documents(client.second.old))
    failures = []
    if is_acknowledged and (outcome := count_documents(client.second.new)) != 1:
        failures.append(f"the acknowledged insert is lost: find gives {outcome}")
    if (outcome := count_documents(client.first.items)) != DOCUMENT_COUNT:
        failures.append(f"of {DOCUMENT_COUNT} documents that were on shard0, find gives {outcome}")
    return "; ".join(failures)


def case():
    commit = None if IS_CONTROL else "b21c06d"
    with SavedCluster("two_shards", commit, create_state, 2, balancer_enabled="false") as cluster:
        return check_cluster(cluster, cluster.marker_directory)


run_case(case)
