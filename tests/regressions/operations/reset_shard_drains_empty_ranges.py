"""A shard that is being removed loses its disks; the documented repair then restores none of its
documents.

Steps: shard1 loses all three disks. The operator runs removeShard on it, which cannot progress, and
then follows "A lost replica set" in operations.md: reset-shard, restore --shard, balancerStart.

Expected: every document of the backup is present afterwards, or a command fails and says why.
Got: reset-shard stops the balancer but not the draining, so the emptied ranges move to shard0
within seconds. restore --shard then inserts 0 documents and exits with 0.

--control omits removeShard.
"""

import os
import shutil
import time

from harness import IS_CONTROL, Cluster, run_case, run_waybill

DOCUMENT_COUNT = 1000
OPERATOR_DELAY_S = 10


def case():
    marker_directory = f"/dev/shm/waybill-case-{os.getpid()}"
    try:
        with Cluster(shard_count=2, router_count=1, marker_directory=marker_directory) as cluster:
            client = cluster.connect()
            client.admin.command("balancerStop")
            client.admin.command("enableSharding", "app", primaryShard="shard0")
            client.admin.command("shardCollection", "app.items", key={"_id": 1})
            client.admin.command("split", "app.items", middle={"_id": DOCUMENT_COUNT // 2})
            client.admin.command(
                "moveChunk", "app.items", find={"_id": DOCUMENT_COUNT}, to="shard1"
            )
            client.app.items.insert_many([{"_id": index} for index in range(DOCUMENT_COUNT)])
            backup_directory = os.path.join(cluster.root, "backup")
            run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)

            members = cluster.wait_for_members("shard1")
            for member in members:
                cluster.kill_node(member)
            for member in members:
                shutil.rmtree(member["data_directory"])
                for cluster_id in os.listdir(marker_directory):
                    os.remove(os.path.join(marker_directory, cluster_id, member["name"]))
            if not IS_CONTROL:
                print("removeShard:", client.admin.command("removeShard", "shard1")["state"])
            for member in members:
                cluster.start_node(member)

            reset = cluster.run("reset-shard", "shard1", "--yes", check=False)
            print(f"reset-shard exited with {reset.returncode}: {reset.stdout}")
            if reset.returncode != 0:
                return None
            time.sleep(OPERATOR_DELAY_S)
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
            if restore.returncode != 0:
                return None
            client.admin.command("balancerStart")
            found_count = len(list(client.app.items.find()))
            if found_count != DOCUMENT_COUNT:
                return (
                    f"both commands exited with 0, but {found_count} of {DOCUMENT_COUNT} "
                    "documents exist"
                )
    finally:
        shutil.rmtree(marker_directory, ignore_errors=True)


run_case(case)
