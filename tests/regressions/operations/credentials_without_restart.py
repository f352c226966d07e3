"""Issues a read-only credential and one for a new host, and replaces the authority.

Expected: the read-only one can back up, archive and show the status, and changes nothing. Running
nodes adopt the new authority, and ignore a certificate that it has not signed.
"""

import os
import shutil
import socket
import ssl
import subprocess

from deployment import SecureDeployment
from harness import WAYBILL, run_case, run_waybill, wait_until


def issue_credentials(deployment, name, *arguments):
    directory = os.path.join(deployment.root, name)
    run_waybill(
        "issue-credentials", "--from", deployment.credentials, "--directory", directory, *arguments
    )
    assert not {"authority-key.pem", "root-password"} & set(os.listdir(directory))
    return directory


def make_target(deployment, credentials):
    path = credentials + ".toml"
    with open(path, "w") as file:
        file.write(f'credentials_directory = "{credentials}"\n')
    return [*deployment.target_arguments, "--settings", path]


def is_trusted(router, credentials, host_name):
    context = ssl.create_default_context(cafile=os.path.join(credentials, "authority.pem"))
    try:
        with socket.create_connection(("127.0.0.1", router.port)) as connection:
            context.wrap_socket(connection, server_hostname=host_name).close()
    except ssl.SSLCertVerificationError:
        return False
    return True


def check_read_only(deployment):
    credentials = issue_credentials(deployment, "read-only", "--read-only")
    target = make_target(deployment, credentials)
    items = deployment.connect().app.items
    items.insert_one({"_id": 1})
    backup, archive = (os.path.join(deployment.root, name) for name in ("backup", "archive"))
    assert "shard0-2" in run_waybill("cluster", "status", *target).stdout
    run_waybill("cluster", "can-stop", *target, "router-0")
    archiver = subprocess.Popen([WAYBILL, "archive", *target, "--output", archive])
    try:
        wait_until(
            lambda: (
                items.insert_one({})
                and any(files for path, _, files in os.walk(archive) if "shard0" in path)
            ),
            "archived changes",
        )
    finally:
        archiver.kill()
        archiver.wait()
    run_waybill("backup", *target, "--output", backup)
    items.drop()
    for command in [
        ["cluster", "step-down", "shard0"],
        ["cluster", "set", "log_level=off"],
        ["cluster", "finalize-upgrade"],
        ["restore", "--input", backup],
    ]:
        refusal = run_waybill(*command, *target, check=False)
        assert refusal.returncode == 1 and "is read-only" in refusal.stderr, refusal
    refusal = run_waybill("router", *target, "--name", "x", "--listen", 1, "--check", check=False)
    assert "no node can use it" in refusal.stderr, refusal
    assert items.count_documents({}) == 0
    return target


def change_credentials(deployment, event, change_files):
    """Waits until every node has logged `event` once more."""
    counts = {node: node.read_log().count(event) for node in deployment.nodes.values()}
    change_files()
    for node, count in counts.items():
        wait_until(lambda: node.read_log().count(event) > count, f"{event} on {node.name}")


def case():
    with SecureDeployment(1, 1) as deployment:
        read_only_target = check_read_only(deployment)
        router = deployment.add_node("router-1", "router")
        router.settings["credentials_directory"] = issue_credentials(
            deployment, "new-host", "--host", "new-host.example", "192.0.2.7"
        )
        wait_until(router.start().is_listening, "the new router")
        deployment.routers.append(router)
        for host in ("new-host.example", "192.0.2.7"):
            assert is_trusted(router, deployment.credentials, host)
            assert not is_trusted(deployment.routers[0], deployment.credentials, host)
        deployment.connect(1).app.items.insert_one({"_id": 2})
        deployment.nodes.pop(router.name).stop()

        old, new = deployment.credentials, os.path.join(deployment.root, "new")
        run_waybill("generate-credentials", "--directory", new, "--host", "renamed.example")

        def install_files(*names):
            for name in names:
                shutil.copy(os.path.join(new, name), old)

        def append_authority():
            with open(f"{old}/authority.pem", "a") as file, open(f"{new}/authority.pem") as added:
                file.write(added.read())

        # The operator has skipped the first step.
        change_credentials(
            deployment, "credentials_refused", lambda: install_files("node.pem", "node-key.pem")
        )
        assert is_trusted(deployment.routers[0], old, "localhost")
        change_credentials(deployment, "credentials_reloaded", append_authority)
        change_credentials(
            deployment, "credentials_reloaded", lambda: install_files("authority.pem")
        )
        assert is_trusted(deployment.routers[0], new, "renamed.example")
        deployment.wait_for_members("shard0")[0].stop()
        assert deployment.connect().app.items.find_one() == {"_id": 2}
        assert run_waybill("cluster", "status", *read_only_target, check=False).returncode == 1


run_case(case)
