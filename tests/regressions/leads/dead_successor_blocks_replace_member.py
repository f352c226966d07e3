"""If the successor's host dies during replace-member, no documented command gives the set three
healthy voters again.

Steps: shard0-2 dies. `replace-member shard0-2 --with shard0-3` starts; shard0-3 dies for good while
it copies, as a learner. Then follow operations.md: repeat the command; replace shard0-2 with the
new shard0-4; replace the dead shard0-3 with shard0-4; replace shard0-2 with the new shard0-5.

Expected (R16): one of these leaves three healthy voters.
Got: "must be running"; "would have 5 members"; exit status 0 with four voters, the dead shard0-2
among them; "would have 5 members" again. One more crash then stops the shard, although three of its
members were healthy.

--control leaves shard0-3 running.
"""

import json
import os
import subprocess
import tomllib

from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case, run_waybill, wait_until
from pymongo.errors import PyMongoError


def case():
    processes = {}
    with Cluster(shard_count=1, router_count=1) as cluster:
        try:
            with open(os.path.join(cluster.directory, "run", "shard0-0.toml"), "rb") as file:
                member_settings = tomllib.load(file)
            settings_path = os.path.join(cluster.root, "cluster.toml")
            with open(settings_path, "w") as file:
                for name in ("cluster_id", "cluster_uuid", "config_members", "cache_bytes"):
                    file.write(f"{name} = {json.dumps(member_settings[name])}\n")

            def get_states():
                status = json.loads(
                    run_waybill("cluster", "status", "--settings", settings_path, "--json").stdout
                )
                return {
                    node["name"]: node["state"]
                    for node in status["nodes"]
                    if node["name"].startswith("shard0")
                }

            def start_successor(number):
                name, port = f"shard0-{number}", BASE_PORT + 100 + number
                if name not in processes:
                    processes[name] = subprocess.Popen(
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
                            "shard0",
                            "--members",
                            member_settings["members"],
                            "--data-directory",
                            os.path.join(cluster.root, name),
                        ],
                        stderr=subprocess.DEVNULL,
                    )
                    wait_until(
                        lambda: os.path.exists(os.path.join(cluster.root, name, "replication")),
                        f"{name} to start",
                    )
                return f"{name}=127.0.0.1:{port}"

            def make_arguments(name, number):
                return [
                    "cluster",
                    "replace-member",
                    "--settings",
                    settings_path,
                    name,
                    "--with",
                    start_successor(number),
                ]

            def is_repaired():
                return sorted(get_states().values()) == ["follower", "follower", "primary"]

            client = cluster.connect()
            client.app.items.insert_many(
                {"_id": index, "payload": os.urandom(100_000)} for index in range(1500)
            )
            first_member = cluster.get_node("shard0-0")
            cluster.kill_node(cluster.get_node("shard0-2"))
            command = processes["command"] = subprocess.Popen(
                [WAYBILL, *make_arguments("shard0-2", 3)]
            )
            if not IS_CONTROL:
                wait_until(lambda: "shard0-3" in get_states(), "shard0-3 to join")
                processes["shard0-3"].kill()
            command.wait(60)
            assert IS_CONTROL or len(get_states()) == 4, "the replacement ended before the kill"
            for name, number in (
                ("shard0-2", 3),
                ("shard0-2", 4),
                ("shard0-3", 4),
                ("shard0-2", 5),
            ):
                if is_repaired():
                    return None
                result = run_waybill(*make_arguments(name, number), check=False)
                print(
                    f"replace-member {name} --with shard0-{number}: exit status "
                    f"{result.returncode} {result.stderr.strip()[-200:]}"
                )
            if is_repaired():
                return None
            states = get_states()
            cluster.kill_node(first_member)
            try:
                client.app.command("insert", "items", documents=[{"_id": -1}], maxTimeMS=4000)
                outcome = "succeeded"
            except PyMongoError as error:
                outcome = f"failed: {str(error)[:120]}"
            return f"shard0 has {states}; a write after the crash of shard0-0 {outcome}"
        finally:
            for process in processes.values():
                process.kill()
                process.wait()


run_case(case)
