"""An election lets a member's backlog of ordinary entries take the ballast's last mebibyte, so it
cannot restart.

One follower runs on a 128 MiB tmpfs (private mount namespace; needs root) that another file fills.
Updates go on until its log waits for space with 1 MiB of ballast left, and for 3 MiB more. The
primary steps down, and the follower is restarted.

Expected (R11; storage.md: "the ballast's last mebibyte is kept for restarts and elections"): it
restarts as a follower.
Got: its ballast is 0 after the election; it logs store_not_opened and stays recovering, so it
neither votes nor reads.
--control omits the step-down.
"""

import json
import os
import shutil
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )


def fill_disk(directory, is_stopped):
    """Like a runaway log, it also takes what the member frees later."""
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not is_stopped.wait(0.05):
            try:
                while True:
                    filler.write(bytes(1 << 20))
            except OSError:
                pass


def get_state(cluster, member):
    nodes = json.loads(cluster.run("status", "--json", check=False).stdout)["nodes"]
    return next(node for node in nodes if node["name"] == member["name"])


def run_workload(cluster, member):
    parcels = cluster.connect().test.parcels

    def measure_ballast():
        return os.path.getsize(f"{member['data_directory']}/store/ballast")

    def write_mebibyte():
        for _ in range(16):
            parcels.replace_one({"_id": os.urandom(8)}, {"label": os.urandom(64_000)}, upsert=True)
        time.sleep(0.1)

    wait_until(
        lambda: write_mebibyte() or measure_ballast() <= 1 << 20,
        "the ballast to reach its last mebibyte",
    )
    for _ in range(3):
        write_mebibyte()
    before = measure_ballast()
    if not IS_CONTROL:
        cluster.run("step-down", "shard0")
    time.sleep(3)
    print(f"ballast: {before} bytes before the election, {measure_ballast()} after it", flush=True)
    cluster.kill_node(get_state(cluster, member))
    time.sleep(0.5)
    cluster.run("start-node", member["name"], check=False)
    try:
        wait_until(lambda: get_state(cluster, member)["state"] == "follower", "a follower", 15)
        return None
    except TimeoutError:
        return (
            f"15 s after its restart {member['name']} is {get_state(cluster, member)['state']}; "
            f"its ballast has {measure_ballast()} bytes"
        )


def case():
    with Cluster(1, 1) as cluster:
        member = cluster.wait_for_members("shard0")[2]
        directory = member["data_directory"]
        cluster.run("stop-node", member["name"])
        shutil.copytree(directory, f"{directory}.copy")
        subprocess.run(
            ["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", directory], check=True
        )
        is_stopped = threading.Event()
        filler = threading.Thread(target=fill_disk, args=(directory, is_stopped))
        try:
            shutil.copytree(f"{directory}.copy", directory, dirs_exist_ok=True)
            cluster.start_node(member)
            cluster.wait_for_members("shard0")
            filler.start()
            time.sleep(2)
            return run_workload(cluster, member)
        finally:
            is_stopped.set()
            if filler.is_alive():
                filler.join()
            cluster.run("stop", check=False)
            subprocess.run(["umount", directory])


run_case(case)
