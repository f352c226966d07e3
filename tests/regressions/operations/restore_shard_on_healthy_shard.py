"""reset-shard and restore --shard accept a shard that lost nothing, and deleted documents return.

Steps: take a backup, delete documents, then run the two repair commands of "A lost replica set" in
operations.md with the name of a healthy shard, as after a typing error.

Expected: one of the commands refuses, or the acknowledged deletes remain in effect.
Got: reset-shard changes nothing, exits with 0 and prints "Next, run 'waybill restore --shard
shard0'". That command asks for no confirmation, inserts every deleted document again and exits with
0.

--control omits the two commands.
"""

import os

from harness import IS_CONTROL, Cluster, run_case, run_waybill


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.app.items.insert_many([{"_id": index} for index in range(1000)])
        backup_directory = os.path.join(cluster.root, "backup")
        run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)
        assert client.app.items.delete_many({"_id": {"$lt": 400}}).deleted_count == 400
        if not IS_CONTROL:
            reset = cluster.run("reset-shard", "shard0", "--yes", check=False)
            print(f"reset-shard exited with {reset.returncode}: {reset.stdout}")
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
        returned_count = len(list(client.app.items.find({"_id": {"$lt": 400}})))
        if returned_count:
            return f"{returned_count} deleted documents exist again on a shard that was never lost"


run_case(case)
