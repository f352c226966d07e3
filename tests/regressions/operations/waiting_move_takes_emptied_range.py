"""A moveRange that was running when its donor was lost moves the emptied range away right after
reset-shard.

Steps: back up 1,000 documents on shard1; start a moveRange of half of them to shard0; lose shard1's
disks during the copy; follow "A lost replica set" in operations.md: reset-shard, restore --shard.

Expected: all 1,000 documents (V4, V5, B4, K3).
Got: moveRange answers ok, restore exits with 0, and the 500 documents of that range are missing.
--control omits the moveRange. --wait sleeps 40 s between the loss and reset-shard.
"""

import glob
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from bson import MaxKey
from harness import IS_CONTROL, Cluster, run_case, run_waybill

DOCUMENT_COUNT = 1000


def check_cluster(cluster, marker_directory):
    client = cluster.connect()
    client.admin.command("enableSharding", "app", primaryShard="shard1")
    client.admin.command("shardCollection", "app.items", key={"_id": 1})
    client.app.items.insert_many(
        [{"_id": index, "data": os.urandom(20_000)} for index in range(DOCUMENT_COUNT)]
    )
    backup_directory = os.path.join(cluster.root, "backup")
    run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)

    members = cluster.wait_for_members("shard1")
    if not IS_CONTROL:
        move = ThreadPoolExecutor().submit(
            client.admin.command,
            "moveRange",
            "app.items",
            min={"_id": 500},
            max={"_id": MaxKey()},
            toShard="shard0",
        )
        time.sleep(1)
        assert not move.done()
    for member in members:
        cluster.kill_node(member)
    for member in members:
        shutil.rmtree(member["data_directory"])
        os.remove(*glob.glob(f"{marker_directory}/*/{member['name']}"))
        cluster.start_node(member)
    time.sleep(40 if "--wait" in sys.argv else 0)
    cluster.run("reset-shard", "shard1", "--yes")
    # The time that an operator takes to type the next command.
    time.sleep(5)
    restore = run_waybill(
        "restore",
        "--directory",
        cluster.directory,
        "--input",
        backup_directory,
        "--shard",
        "shard1",
        check=False,
    )
    print(f"restore exited with {restore.returncode}: {restore.stdout}")
    if not IS_CONTROL:
        print("moveRange:", move.exception(60) or move.result()["ok"])
    found_count = len(list(client.app.items.find({}, {"_id": 1})))
    if restore.returncode == 0 and found_count != DOCUMENT_COUNT:
        return f"restore exited with 0, but {found_count} of {DOCUMENT_COUNT} documents exist"


def case():
    marker_directory = f"/dev/shm/waybill-case-{os.getpid()}"
    try:
        with Cluster(
            shard_count=2,
            router_count=1,
            marker_directory=marker_directory,
            balancer_enabled="false",
            migration_bytes_per_second="2MiB",
        ) as cluster:
            return check_cluster(cluster, marker_directory)
    finally:
        shutil.rmtree(marker_directory, ignore_errors=True)


run_case(case)
