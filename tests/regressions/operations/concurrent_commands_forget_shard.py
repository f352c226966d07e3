"""`cluster replace-member --directory` overwrites cluster.toml, and so forgets a shard that was
added during its copy.

Steps: run `replace-member`; during the copy run `add-shard` and write to the new shard; `cluster
stop`.

Expected: every node is listed and stopped, or one command is refused (I4).
Got: both exit with 0. The new shard is registered and holds data, but status omits it and `stop`
leaves it running. After its processes end, as at a reboot, `cluster start` exits with 0 and its
data is unavailable. --control runs them in turn.
"""

import os
import subprocess
import time

from harness import IS_CONTROL, WAYBILL, Cluster, is_running, run_case, wait_until
from pymongo.errors import PyMongoError


def case():
    with Cluster(
        shard_count=1,
        router_count=1,
        log_window_bytes="1MiB",
        max_replay_bytes="1MiB",
        maintenance_bytes_per_second="4MiB",
    ) as cluster:
        client = cluster.connect(timeoutMS=60_000)
        client.first.items.insert_many(
            [{"_id": index, "data": os.urandom(20_000)} for index in range(1000)]
        )
        time.sleep(2)
        replacement = subprocess.Popen(
            [WAYBILL, "cluster", "replace-member", "--directory", cluster.directory, "shard0-2"]
        )
        wait_until(lambda: len(cluster.list_nodes()) == 8, "the successor to be listed")
        if IS_CONTROL:
            replacement.wait(120)
        cluster.run("add-shard")
        added_members = cluster.wait_for_members("shard1")
        try:
            assert IS_CONTROL or replacement.poll() is None, (
                "the replacement ended before add-shard"
            )
            client.admin.command("enableSharding", "second", primaryShard="shard1")
            client.second.items.insert_one({})
            assert replacement.wait(120) == 0
            cluster.run("stop")
        finally:
            remaining_members = [member for member in added_members if is_running(member["pid"])]
            for member in remaining_members:
                cluster.kill_node(member)
        cluster.run("start")
        try:
            cluster.connect(timeoutMS=4000).second.items.find_one()
        except PyMongoError as error:
            return (
                f"stop left {len(remaining_members)} members running; after start, status "
                "exits with "
                f"{cluster.run('status', check=False).returncode} and find fails: "
                f"{str(error)[:120]}"
            )


run_case(case)
