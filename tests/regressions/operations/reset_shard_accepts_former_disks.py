"""reset-shard registers a shard's former disks as if they were empty; the shard then violates a
unique index.

Steps: shard1 starts without its volumes, and is repaired with reset-shard and restore --shard. A
unique index is built and a document inserted. Later the former data directories are mounted again.
`cluster status` reports another set identifier and refers to "A lost replica set", so the operator
runs reset-shard.

Expected: it refuses members that hold collections ("The former disks of shard1 can never be used
again"), or the shard serves empty ranges with the catalog's indexes.
Got: it exits with 0. The shard serves its old documents and its old list of indexes, so listIndexes
shows a unique index that accepts duplicates.

--control starts the members with empty data directories the second time.
"""

import os
import shutil

from harness import IS_CONTROL, Cluster, run_case, run_waybill
from pymongo.errors import DuplicateKeyError


def case():
    marker_directory = f"/dev/shm/waybill-case-{os.getpid()}"
    try:
        with Cluster(shard_count=2, router_count=1, marker_directory=marker_directory) as cluster:

            def restart_shard(change_directory):
                members = cluster.wait_for_members("shard1")
                for member in members:
                    cluster.kill_node(member)
                for member in members:
                    change_directory(member["data_directory"])
                    for cluster_id in os.listdir(marker_directory):
                        os.remove(os.path.join(marker_directory, cluster_id, member["name"]))
                    cluster.start_node(member)

            def mount_former_directory(path):
                shutil.rmtree(path)
                os.rename(f"{path}.former", path)

            client = cluster.connect()
            client.admin.command("enableSharding", "app", primaryShard="shard1")
            items = client.app.items
            items.insert_many([{"_id": index, "tracking": index} for index in range(100)])
            backup_directory = os.path.join(cluster.root, "backup")
            run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)
            restart_shard(lambda path: os.rename(path, f"{path}.former"))
            cluster.run("reset-shard", "shard1", "--yes")
            run_waybill(
                "restore",
                "--directory",
                cluster.directory,
                "--input",
                backup_directory,
                "--shard",
                "shard1",
            )
            items.create_index("tracking", unique=True)

            restart_shard(shutil.rmtree if IS_CONTROL else mount_former_directory)
            reset = cluster.run("reset-shard", "shard1", "--yes", check=False)
            print(f"reset-shard exited with {reset.returncode}: {reset.stdout}")
            if reset.returncode != 0:
                return None
            cluster.run("accept-loss", "shard1", "--ranges", "--yes")
            items.insert_one({"tracking": "A"})
            try:
                items.insert_one({"tracking": "A"})
            except DuplicateKeyError:
                return None
            return (
                f"a duplicate was stored under the index {items.index_information()['tracking_1']}"
            )
    finally:
        shutil.rmtree(marker_directory, ignore_errors=True)


run_case(case)
