"""Helpers for the scripts that follow the procedures of operations.md."""

import contextlib
import os
import shutil
import signal
import subprocess
import urllib.request

from harness import wait_until


def is_ready(node):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{node.port + 100}/ready", timeout=5)
    except OSError:
        return None


def read_metrics(node):
    url = f"http://127.0.0.1:{node.port + 100}/metrics"
    return urllib.request.urlopen(url, timeout=5).read().decode()


def restart_nodes(deployment, binary, nodes=None, timeout_s=30):
    """Follows 'Restart the nodes in turn'. Returns the first node that exits, or None."""
    deployment.binary = binary
    members = [member for members in deployment.sets.values() for member in members]
    for node in nodes or [*members, *deployment.routers]:
        if node.set_name:
            wait_until(
                lambda: deployment.run("can-stop", node.name, check=False).returncode == 0,
                f"can-stop {node.name}",
                timeout_s,
            )
        node.stop(signal.SIGTERM)
        node.start()
        wait_until(
            lambda: is_ready(node) or not node.is_running(), f"{node.name} to be ready", timeout_s
        )
        if not node.is_running():
            return node
    return None


@contextlib.contextmanager
def mount_small_disk(deployment, member):
    """Enters `deployment` with the data directory of `member` on a tmpfs of 700 MiB. Needs root."""
    os.makedirs(member.data_directory)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", "size=700M", "tmpfs", member.data_directory], check=True
    )
    try:
        with deployment:
            try:
                yield
            finally:
                member.stop()
                subprocess.run(["umount", member.data_directory], check=False)
    finally:
        subprocess.run(["umount", member.data_directory], check=False, capture_output=True)


def fill_disk(member):
    """Takes all free space of the member's file system, as another program would."""
    with (
        contextlib.suppress(OSError),
        open(f"{member.data_directory}/other_program", "ab", 0) as file,
    ):
        while True:
            file.write(bytes(1 << 20))


def save_disks(deployment, set_name):
    """Stops the set, copies each member's data directory, and starts the set."""
    members = deployment.sets[set_name]
    for member in members:
        member.stop(signal.SIGTERM)
    for member in members:
        shutil.copytree(member.data_directory, f"{member.data_directory}.saved")
        member.start()
    deployment.wait_for_members(set_name)


def recover_from_saved_disks(deployment, set_name):
    """Reboots the set on the copies of save_disks, and runs `accept-loss`."""
    members = deployment.sets[set_name]
    for member in members:
        member.stop()
    for member in members:
        member.remove_marker()
        member.remove_data()
        os.rename(f"{member.data_directory}.saved", member.data_directory)
        member.start()
    wait_until(lambda: "accept-loss" in deployment.run("status", check=False).stdout, "a loss")
    deployment.run("accept-loss", set_name, "--yes")
    deployment.wait_for_members(set_name)
