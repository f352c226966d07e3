"""A recover-config that fails on a range gap has already stored its backup's users, and the correct
run keeps them.

Steps: take an older backup. Add a shard and move a range to it, drop the user `former`, change the
password of `app`, and take a newer backup. Lose the config service. Run recover-config with the
older backup, which fails on the gap, and then with the newer one.

Expected: the failed command "changes nothing" (operations.md), so the users are those of the newer
backup.
Got: the dropped user and the replaced password log in, and the current password of `app` is
refused.

--control omits the failed command.
"""

import os
import shutil
import tempfile

from harness import IS_CONTROL, Cluster, run_case, run_waybill
from pymongo.errors import OperationFailure


def case():
    marker_directory = f"/dev/shm/waybill-case-{os.getpid()}"
    credentials_directory = tempfile.mkdtemp(prefix="waybill-credentials-")
    run_waybill("generate-credentials", "--directory", credentials_directory)
    try:
        with Cluster(
            shard_count=1,
            router_count=1,
            marker_directory=marker_directory,
            credentials_directory=credentials_directory,
        ) as cluster:

            def connect(user_name, password):
                return cluster.connect(
                    tls=True,
                    tlsCAFile=f"{credentials_directory}/authority.pem",
                    username=user_name,
                    password=password,
                )

            def can_read(user_name, password):
                try:
                    return connect(user_name, password).app.items.find_one() is not None
                except OperationFailure:
                    return False

            def take_backup(name):
                run_waybill(
                    "backup",
                    "--directory",
                    cluster.directory,
                    "--output",
                    os.path.join(cluster.root, name),
                )

            def recover_config(backup_name):
                result = run_waybill(
                    "cluster",
                    "recover-config",
                    "--yes",
                    "--backup",
                    os.path.join(cluster.root, backup_name),
                    "--settings",
                    os.path.join(cluster.directory, "run", "router-0.toml"),
                    check=False,
                )
                print(
                    f"recover-config with {backup_name}: exit status {result.returncode}",
                    result.stdout.partition("\n")[0],
                    *result.stderr.splitlines()[1:],
                )
                return result.returncode

            with open(f"{credentials_directory}/root-password") as file:
                root = connect("root", file.read().strip())
            root.admin.command("createUser", "former", pwd="former", roles=["root"])
            root.admin.command("createUser", "app", pwd="leaked", roles=["readWriteAnyDatabase"])
            root.admin.command("shardCollection", "app.items", key={"_id": 1})
            root.app.items.insert_many([{"_id": index} for index in range(10)])
            take_backup("older")
            cluster.run("add-shard")
            root.admin.command("moveRange", "app.items", min={"_id": 5}, toShard="shard1")
            root.admin.command("dropUser", "former")
            root.admin.command("updateUser", "app", pwd="current")
            take_backup("newer")

            members = cluster.wait_for_members("config")
            for member in members:
                cluster.kill_node(member)
            for member in members:
                shutil.rmtree(member["data_directory"])
                for cluster_id in os.listdir(marker_directory):
                    os.remove(os.path.join(marker_directory, cluster_id, member["name"]))
                cluster.start_node(member)
            if not IS_CONTROL:
                assert recover_config("older") != 0
            if recover_config("newer") != 0:
                return None
            cluster.run("stop-node", "router-0")
            cluster.run("start")

            logins = {
                pair: can_read(*pair)
                for pair in [("former", "former"), ("app", "leaked"), ("app", "current")]
            }
            if list(logins.values()) != [False, False, True]:
                return f"(user, password) pairs that can read: {logins}"
    finally:
        shutil.rmtree(marker_directory, ignore_errors=True)
        shutil.rmtree(credentials_directory, ignore_errors=True)


run_case(case)
