"""After reset-shard --with, routers keep writing to the former members if those return; the writes
are lost.

Steps: the three members of shard1 stop answering (SIGSTOP, as in an outage of their hosts). The
operator follows "A lost replica set" with three new members at new addresses: reset-shard --with,
then restore --shard. router-0 serves from the new members. 15 s later the former hosts return.
router-1, which had no request for shard1 meanwhile, receives inserts.

Expected: they reach the new members or are refused ("The former disks of shard1 can never be used
again").
Got: the former members acknowledge them. router-0 and every later router never see them, and
router-1 reads stale data.

--control kills the former members instead of resuming them.
"""

import json
import os
import signal
import subprocess
import time
import tomllib

from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case, run_waybill
from pymongo.errors import PyMongoError


def case():
    processes = []
    with Cluster(shard_count=2, router_count=2) as cluster:
        try:
            with open(os.path.join(cluster.directory, "run", "shard1-0.toml"), "rb") as file:
                member_settings = tomllib.load(file)
            settings_path = os.path.join(cluster.root, "cluster.toml")
            with open(settings_path, "w") as file:
                for name in ("cluster_id", "cluster_uuid", "config_members", "cache_bytes"):
                    file.write(f"{name} = {json.dumps(member_settings[name])}\n")
            first, second = cluster.connect(0), cluster.connect(1)
            first.admin.command("enableSharding", "app", primaryShard="shard1")
            second.app.items.insert_one({"_id": "before"})
            backup_directory = os.path.join(cluster.root, "backup")
            run_waybill("backup", "--settings", settings_path, "--output", backup_directory)

            former_members = cluster.wait_for_members("shard1")
            for member in former_members:
                cluster.send_signal(member, signal.SIGSTOP)
            ports = {f"shard1-{index}": BASE_PORT + 100 + index for index in (3, 4, 5)}
            members = ",".join(f"{name}=127.0.0.1:{port}" for name, port in ports.items())
            for name, port in ports.items():
                processes.append(
                    subprocess.Popen(
                        [
                            WAYBILL,
                            "shard",
                            "--name",
                            name,
                            "--settings",
                            settings_path,
                            "--listen",
                            str(port),
                            "--shard",
                            "shard1",
                            "--members",
                            members,
                            "--data-directory",
                            os.path.join(cluster.root, name),
                        ],
                        stderr=subprocess.DEVNULL,
                    )
                )
            time.sleep(1)
            run_waybill(
                "cluster",
                "reset-shard",
                "--former-members-stopped",
                "--settings",
                settings_path,
                "shard1",
                "--with",
                members,
                "--yes",
            )
            run_waybill(
                "restore",
                "--settings",
                settings_path,
                "--input",
                backup_directory,
                "--shard",
                "shard1",
            )
            first.app.items.insert_one({"_id": "after-reset"})
            time.sleep(15)

            for member in former_members:
                cluster.send_signal(member, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
            time.sleep(2)
            acknowledged_ids = []
            for index in range(30):
                try:
                    acknowledged_ids.append(second.app.items.insert_one({"_id": index}).inserted_id)
                except PyMongoError as error:
                    print(f"refused: {error}")
                time.sleep(0.5)
            is_stale = second.app.items.find_one({"_id": "after-reset"}) is None
            stored_ids = {document["_id"] for document in first.app.items.find()}
            lost_ids = [value for value in acknowledged_ids if value not in stored_ids]
            if lost_ids or is_stale:
                status = run_waybill("cluster", "status", "--settings", settings_path, check=False)
                return (
                    f"{len(lost_ids)} of {len(acknowledged_ids)} acknowledged inserts are "
                    "missing; router-1 "
                    f"is_stale={is_stale}; cluster status exits with {status.returncode}"
                )
        finally:
            for process in processes:
                process.kill()
                process.wait()


run_case(case)
