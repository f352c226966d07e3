"""replace-member accepts a member of another shard as the successor; `cluster status` then omits
the shard.

Steps: replace shard0-2 with shard0-3. Then run the same command line for shard1-2, with --with
unchanged, and interrupt it after 15 s. Kill two members of shard1.

Expected: the second command fails and changes nothing. `cluster status` exits with 1, because
shard1 has no primary.
Got: the command never ends, and leaves shard0-3 as a learner of shard1. From then on `cluster
status` lists shard0 twice, omits shard1 and exits with 0, and the repair commands answer "the
cluster has no replica set or member 'shard1-2'".

--control omits the second command.
"""

import json
import os
import subprocess
import tomllib

from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case, run_waybill, wait_until


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        with open(os.path.join(cluster.directory, "run", "shard0-0.toml"), "rb") as file:
            member_settings = tomllib.load(file)
        settings_path = os.path.join(cluster.root, "cluster.toml")
        with open(settings_path, "w") as file:
            for name in ("cluster_id", "cluster_uuid", "config_members", "cache_bytes"):
                file.write(f"{name} = {json.dumps(member_settings[name])}\n")

        def run_remote(*arguments, **options):
            return run_waybill(
                "cluster", arguments[0], "--settings", settings_path, *arguments[1:], **options
            )

        data_directory, successor = (
            os.path.join(cluster.root, "shard0-3"),
            f"shard0-3=127.0.0.1:{BASE_PORT + 100}",
        )
        process = subprocess.Popen(
            [
                WAYBILL,
                "shard",
                "--name",
                "shard0-3",
                "--settings",
                settings_path,
                "--listen",
                str(BASE_PORT + 100),
                "--shard",
                "shard0",
                "--members",
                member_settings["members"],
                "--data-directory",
                data_directory,
            ],
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until(
                lambda: os.path.exists(os.path.join(data_directory, "replication")),
                "shard0-3 to start",
            )
            shard1_members = cluster.wait_for_members("shard1")
            run_remote("replace-member", "shard0-2", "--with", successor)
            if not IS_CONTROL:
                try:
                    result = run_remote(
                        "replace-member", "shard1-2", "--with", successor, check=False, timeout=15
                    )
                    print(f"replace-member exited with {result.returncode}: {result.stderr}")
                except subprocess.TimeoutExpired:
                    print("replace-member was interrupted after 15 s")
            step_down = run_remote("step-down", "shard1", check=False)
            for member in shard1_members[:2]:
                cluster.kill_node(member)
            try:
                wait_until(
                    lambda: run_remote("status", check=False).returncode == 1,
                    "exit status 1",
                    timeout_s=10,
                )
            except TimeoutError:
                return (
                    "shard1 has no primary, but status exits with "
                    f"0:\n{run_remote('status').stdout}"
                    f"step-down shard1: {step_down.stderr}"
                )
        finally:
            process.kill()
            process.wait()


run_case(case)
