"""restore --shard silently discards backed-up documents that conflict in a secondary unique index.

Steps: back up 200 documents with 100 tracking numbers; delete the 100 older duplicates and build a
unique index; lose the shard; reset-shard; restore --shard.

Expected: the 100 surviving documents, which were acknowledged before the backup and never changed,
return, or the command fails or names them (V5, K3).
Got: exit 0, none of them exists, and the output says that only writes after the backup are lost.
--control builds the index without `unique`.
"""

import glob
import os
import shutil

from harness import IS_CONTROL, Cluster, run_case, run_waybill


def case():
    marker_directory = f"/dev/shm/waybill-case-{os.getpid()}"
    try:
        with Cluster(shard_count=1, router_count=1, marker_directory=marker_directory) as cluster:
            items = cluster.connect().app.items
            items.insert_many(
                [
                    {"_id": index, "tracking": index % 100, "is_current": index >= 100}
                    for index in range(200)
                ]
            )
            backup_directory = os.path.join(cluster.root, "backup")
            run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)
            items.delete_many({"is_current": False})
            items.create_index("tracking", unique=not IS_CONTROL)

            members = cluster.wait_for_members("shard0")
            for member in members:
                cluster.kill_node(member)
            for member in members:
                shutil.rmtree(member["data_directory"])
                os.remove(*glob.glob(f"{marker_directory}/*/{member['name']}"))
                cluster.start_node(member)
            cluster.run("reset-shard", "shard0", "--yes")
            restore = run_waybill(
                "restore",
                "--directory",
                cluster.directory,
                "--input",
                backup_directory,
                "--shard",
                "shard0",
                check=False,
            )
            print(f"restore exited with {restore.returncode}: {restore.stdout}")
            if restore.returncode != 0:
                assert "100 documents were refused" in restore.stdout
                cluster.run("accept-loss", "shard0", "--ranges", "--yes")
                count = items.count_documents({})
                return (
                    count != 100 and f"{count} documents, expected the 100 that the index accepts"
                )
            found_count = len(list(items.find({"is_current": True})))
            if found_count != 100:
                return (
                    f"restore exited with 0, but {found_count} of 100 unchanged, backed-up "
                    "documents exist"
                )
    finally:
        shutil.rmtree(marker_directory, ignore_errors=True)


run_case(case)
