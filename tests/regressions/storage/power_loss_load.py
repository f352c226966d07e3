"""Cuts the power of a cluster on a private ext4 image (EXT4_IOC_SHUTDOWN without a log flush) under
writes and rebuilds.

Usage: power_loss_load.py SECONDS SEED. Needs root. Every acknowledged write must survive, and no
store may be damaged.
"""

import fcntl
import glob
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time

from harness import Cluster, run_case, run_waybill, wait_until
from pymongo.errors import PyMongoError

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )
DURATION_S, SEED = int(sys.argv[1]), int(sys.argv[2])
random.seed(SEED)
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


def case():
    scratch = tempfile.mkdtemp()
    image, disk, markers = f"{scratch}/image", f"{scratch}/disk", f"{scratch}/markers"
    for directory in (disk, markers):
        os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", markers], check=True)
    subprocess.run(["mkfs.ext4", "-q", image, "1200M"], check=True, stdout=subprocess.DEVNULL)

    def mount_disk():
        return subprocess.run(
            [
                "mount",
                "-o",
                "loop,data=writeback,commit=300,noauto_da_alloc,errors=continue",
                image,
                disk,
            ],
            check=True,
        )

    mount_disk()
    tempfile.tempdir = disk
    try:
        with Cluster(
            1,
            1,
            cache_bytes="4MiB",
            log_window_bytes="2MiB",
            range_removal_delay_ms=100,
            marker_directory=markers,
        ) as cluster:
            os.rename(f"{cluster.directory}/logs", f"{cluster.directory}/first_logs")
            os.mkdir(f"{scratch}/logs")
            os.symlink(f"{scratch}/logs", f"{cluster.directory}/logs")
            cluster.connect().d.c.create_index("n")
            subprocess.run(["sync", "-f", disk])
            acknowledged, end_time, cut_count = (
                {key: 0 for key in range(600)},
                time.time() + DURATION_S,
                0,
            )
            while time.time() < end_time:
                client = cluster.connect(retryWrites=False, serverSelectionTimeoutMS=2000)
                is_cut, uncertain = threading.Event(), set()

                def write_documents(number):
                    while not is_cut.is_set():
                        key = random.randrange(number, 600, 3)
                        try:
                            size = 600000 if key < 6 else random.choice([100, 30000])
                            client.d.c.update_one(
                                {"_id": key},
                                {
                                    "$inc": {"n": 1},
                                    "$set": {"p": os.urandom(size)}
                                    if random.random() < 0.7
                                    else {"q": 1},
                                },
                                upsert=True,
                            )
                            acknowledged[key] += 1
                        except PyMongoError:
                            uncertain.add(key)
                            return

                nodes = cluster.list_nodes()
                follower = cluster.wait_for_members("shard0")[1]
                threads = [
                    threading.Thread(target=write_documents, args=(number,)) for number in range(3)
                ]
                for thread in threads:
                    thread.start()
                if random.random() < 0.7:
                    cluster.kill_node(follower)
                    time.sleep(1.2)
                    cluster.start_node(follower)
                    nodes = cluster.list_nodes()
                time.sleep(random.random() * 1.5)
                descriptor = os.open(disk, os.O_RDONLY)
                for node in nodes:
                    cluster.send_signal(node, signal.SIGSTOP)
                fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
                os.close(descriptor)
                is_cut.set()
                for node in nodes:
                    cluster.kill_node(node)
                for thread in threads:
                    thread.join()
                client.close()
                wait_until(
                    lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0,
                    "umount",
                )
                for path in glob.glob(f"{markers}/*"):
                    shutil.rmtree(path) if os.path.isdir(path) else os.unlink(path)
                mount_disk()
                cut_count += 1
                started = cluster.run("start", check=False)
                if started.returncode:
                    return f"cut {cut_count}: {started.stderr[-1500:]}"
                with cluster.connect() as reader:
                    stored = {
                        document["_id"]: document["n"] for document in reader.d.c.find({}, {"n": 1})
                    }
                    if stored != {
                        document["_id"]: document["n"]
                        for document in reader.d.c.find({}, {"n": 1}).hint("n_1")
                    }:
                        return "index differs"
                for key, count in acknowledged.items():
                    if stored.get(key, 0) not in (count, count + (key in uncertain)):
                        return f"cut {cut_count}: key {key} is {stored.get(key)}, expected {count}"
                    acknowledged[key] = stored.get(key, 0)
            cluster.wait_for_members("shard0")
            time.sleep(2)
            comparison = run_waybill(
                "compare-members", "--directory", cluster.directory, check=False
            )
            lines = [line for path in glob.glob(f"{scratch}/logs/*") for line in open(path)]
            print(
                "cuts",
                cut_count,
                "writes",
                sum(acknowledged.values()),
                "rebuilds",
                sum("rebuild_started" in line for line in lines),
                sum("rebuild_finished" in line for line in lines),
            )
            errors = [
                line[:400]
                for line in lines
                if '"level":"error"' in line or not line.startswith("{")
            ]
            return "".join(errors[:12]) or (comparison.stdout if comparison.returncode else None)
    finally:
        for directory in (disk, markers):
            subprocess.run(["umount", directory])
        shutil.rmtree(scratch, ignore_errors=True)


run_case(case)
