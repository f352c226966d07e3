"""A restore into a healthy cluster fails while a migration of another collection lasts over 60 s.

Steps: back up and drop a sharded collection; start a move of another collection that takes 75 s,
as 1.8 GiB do at the default speed; `restore --collection`.

Expected: the restore succeeds (K6). Got: after 60 s it fails with "no reply from config-N", and
leaves an empty collection. --control omits the move.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from bson import MaxKey, MinKey
from harness import IS_CONTROL, Cluster, run_case, run_waybill


def case():
    with Cluster(
        shard_count=2, router_count=1, balancer_enabled="false", migration_bytes_per_second="128KiB"
    ) as cluster:
        client = cluster.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        for name in ("dropped", "moved"):
            client.admin.command("shardCollection", f"app.{name}", key={"_id": 1})
        client.app.dropped.insert_many([{"_id": index} for index in range(100)])
        client.admin.command("split", "app.dropped", middle={"_id": 50})
        backup_directory = os.path.join(cluster.root, "backup")
        run_waybill("backup", "--directory", cluster.directory, "--output", backup_directory)
        client.app.dropped.drop()
        client.app.moved.insert_many(
            [{"_id": index, "data": os.urandom(20_000)} for index in range(490)]
        )
        if not IS_CONTROL:
            ThreadPoolExecutor().submit(
                client.admin.command,
                "moveRange",
                "app.moved",
                min={"_id": MinKey()},
                max={"_id": MaxKey()},
                toShard="shard1",
            )
            time.sleep(1)
        restore = run_waybill(
            "restore",
            "--directory",
            cluster.directory,
            "--input",
            backup_directory,
            "--collection",
            "app.dropped",
            check=False,
        )
        if restore.returncode != 0:
            names = client.app.list_collection_names()
            return f"{restore.stderr.splitlines()[-1]}; collections: {names}"
        assert client.app.dropped.count_documents({}) == 100


run_case(case)
