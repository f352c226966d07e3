"""restore --shard leaves out a collection that was sharded after the backup, and exits with 0.

Steps: back up an unsharded collection on shard1, shard it on {customer: 1}, lose the disks of
shard1, and follow "A lost replica set" in operations.md: reset-shard, then restore --shard.

Expected: the backup's documents are restored, or the command exits with a failure (backup.md:
status 0 only on success).
Got: one line says "is skipped", none of the 1,000 documents is restored, and the exit status is 0.
The same happens to every collection of a cluster that was itself restored from this backup.

--control shards the collection before the backup.
"""

import os
import shutil

from harness import IS_CONTROL, Cluster, run_case, run_waybill

DOCUMENT_COUNT = 1000


def case():
    marker_directory = f"/dev/shm/waybill-case-{os.getpid()}"
    try:
        with Cluster(shard_count=2, router_count=1, marker_directory=marker_directory) as cluster:
            client = cluster.connect()
            client.admin.command("balancerStop")
            client.admin.command("enableSharding", "app", primaryShard="shard1")
            client.app.items.insert_many(
                [{"_id": index, "customer": index % 7} for index in range(DOCUMENT_COUNT)]
            )
            if IS_CONTROL:
                client.admin.command("shardCollection", "app.items", key={"customer": 1})
            backup_directory = os.path.join(cluster.root, "backup")
            run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)
            client.admin.command("shardCollection", "app.items", key={"customer": 1})

            members = cluster.wait_for_members("shard1")
            for member in members:
                cluster.kill_node(member)
            for member in members:
                shutil.rmtree(member["data_directory"])
                for cluster_id in os.listdir(marker_directory):
                    os.remove(os.path.join(marker_directory, cluster_id, member["name"]))
                cluster.start_node(member)
            cluster.run("reset-shard", "shard1", "--yes")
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
            found_count = len(list(client.app.items.find()))
            if restore.returncode == 0 and found_count != DOCUMENT_COUNT:
                return (
                    f"restore exited with 0, but {found_count} of {DOCUMENT_COUNT} documents exist"
                )
    finally:
        shutil.rmtree(marker_directory, ignore_errors=True)


run_case(case)
