#!/usr/bin/env python3
"""Runs clients against one shard while its members and the config members fail, and checks the
history.

Usage: replica_set_faults.py SEED DURATION_S [FAULT,...]. Requires root, unshare, ip and nft. With
LOSES_UNSYNCED_WRITES=1, each shard member has its own ext4 image, which a reboot shuts down
unflushed. Each key has one writer, which increments `count` and retries with the same txnNumber
until it is acknowledged. So the checker requires: every increment returns the previous count + 1; a
primary read lies between the counts acknowledged before it and sent before its end; a follower read
is not below its session's earlier reads, nor below the count acknowledged max_follower_lag_ms
before it. After each round of faults every member must serve within 40 s, and none may have exited.
"""

import bisect
import collections
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time

if os.environ.get("IN_PRIVATE_NETWORK") != "1":
    os.environ["IN_PRIVATE_NETWORK"] = "1"
    os.execvp("unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv])

import bson
from deployment import Deployment
from harness import run_case, run_waybill
from pymongo import ReadPreference
from pymongo.errors import PyMongoError

SEED, DURATION_S = int(sys.argv[1]), int(sys.argv[2])
FAULTS = (
    "kill term pause reboot empty old_disk isolate cut_link step_down replace power_cut kill_all "
    "revive save_disk"
).split()
FAULTS = sys.argv[3].split(",") if len(sys.argv) > 3 else FAULTS
LOSES_UNSYNCED_WRITES = os.environ.get("LOSES_UNSYNCED_WRITES") == "1"
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
KEY_COUNT, LAG_BOUND_S = 6, 0.5
rng = random.Random(SEED)
violations, counters, is_stopped = [], collections.Counter(), threading.Event()
sent_counts = [0] * KEY_COUNT
acknowledgement_times = [[] for _ in range(KEY_COUNT)]


def log(*arguments):
    print(
        time.strftime("%H:%M:%S", time.gmtime()) + f"{time.time() % 1:.3f}"[1:],
        *arguments,
        flush=True,
    )


def run_writer(clients, key):
    local = random.Random(key)
    with clients[0].start_session(causal_consistency=False) as session:
        while not is_stopped.is_set():
            sent_counts[key] += 1
            label = local.randbytes(local.choice([10] * 20 + [3000] * 8 + [100_000]))
            command = {
                "findAndModify": "parcels",
                "query": {"_id": key},
                "new": True,
                "fields": {"count": 1},
                "update": {"$inc": {"count": 1}, "$set": {f"label{local.randrange(3)}": label}},
                "txnNumber": bson.Int64(1000 + sent_counts[key]),
                "maxTimeMS": 3000,
            }
            while not is_stopped.is_set():
                try:
                    count = clients[0].test.command(dict(command), session=session)["value"][
                        "count"
                    ]
                except PyMongoError as error:
                    counters[f"write_error_{getattr(error, 'code', None)}"] += 1
                    time.sleep(0.02)
                    continue
                if count != sent_counts[key]:
                    violations.append(
                        f"increment {sent_counts[key]} of key {key} returned count={count}"
                    )
                    return
                acknowledgement_times[key].append(time.monotonic())
                counters["writes"] += 1
                break
            time.sleep(0.004)


def run_reader(clients, is_follower_read):
    local, seen_counts = random.Random(), [0] * KEY_COUNT
    sessions = [client.start_session(causal_consistency=True) for client in clients]
    preference = ReadPreference.SECONDARY if is_follower_read else ReadPreference.PRIMARY
    while not is_stopped.is_set():
        index, key = local.randrange(len(clients)), local.randrange(KEY_COUNT)
        for other in sessions:
            if other.operation_time:
                sessions[index].advance_cluster_time(other.cluster_time)
                sessions[index].advance_operation_time(other.operation_time)
        collection = clients[index].test.get_collection("parcels", read_preference=preference)
        start_time = time.monotonic() - (LAG_BOUND_S if is_follower_read else 0)
        query = {"_id": key} if local.random() < 0.7 else {}
        try:
            documents = list(
                collection.find(
                    query,
                    {"count": 1},
                    session=sessions[index] if is_follower_read else None,
                    max_time_ms=1500,
                )
            )
        except PyMongoError as error:
            counters[f"read_error_{getattr(error, 'code', None)}"] += 1
            time.sleep(0.02)
            continue
        counters["follower_reads" if is_follower_read else "primary_reads"] += 1
        if len(documents) != (1 if query else KEY_COUNT):
            violations.append(f"find({query}) returned {documents}")
        for document in documents:
            key, count = document["_id"], document["count"]
            minimum = max(seen_counts[key], bisect.bisect(acknowledgement_times[key], start_time))
            if not minimum <= count <= sent_counts[key]:
                violations.append(
                    f"is_follower_read={is_follower_read} key={key} count={count} "
                    f"minimum={minimum} seen={seen_counts[key]}"
                )
            seen_counts[key] = count
        time.sleep(0.004)


def run_nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut_link(source, target):
    """Drops the connections that `source` opens to `target`, in one or both directions of data."""
    direction = rng.choice(["", "", "ct direction original", "ct direction reply"])
    run_nft(
        f"add rule inet fault cuts ct mark {source.port} meta l4proto tcp ct original "
        f"proto-dst {target.port} {direction} drop"
    )


def mount_image(member):
    """Gives a shard member a private file system, in this process's mount namespace."""
    if not LOSES_UNSYNCED_WRITES or member.role != "shard":
        return
    member.mount_point = os.path.join(member.deployment.root, member.name + ".mount")
    member.data_directory = os.path.join(member.mount_point, "data")
    image = member.mount_point + ".image"
    if not os.path.exists(image):
        os.makedirs(member.mount_point)
        subprocess.run(["mkfs.ext4", "-q", image, "700M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop,commit=600", image, member.mount_point], check=True)


def cut_power(members):
    """Stops `members` at once. Their images lose whatever has not been synced."""
    for member in members:
        if member.is_running():
            member.process.send_signal(signal.SIGSTOP)
    mounted_members = [member for member in members if hasattr(member, "mount_point")]
    for member in mounted_members:
        assert os.path.ismount(member.mount_point)
        descriptor = os.open(member.mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    for member in members:
        member.stop()
        member.remove_marker()
    for member in mounted_members:
        subprocess.run(["umount", member.mount_point], check=True)
        mount_image(member)


class Nemesis:
    def __init__(self, deployment):
        self.deployment, self.removed, self.threads = deployment, [], []
        self.suspect_members = {}

    def replace(self, member):
        deployment = self.deployment
        successor = deployment.add_member(
            member.set_name, f"{member.set_name}-{deployment.next_port}"
        )
        mount_image(successor)
        successor.start()
        time.sleep(0.3)

        def repeat_command():
            deadline = time.monotonic() + 90
            while time.monotonic() < deadline:
                try:
                    result = deployment.run(
                        "replace-member",
                        member.name,
                        "--with",
                        f"{successor.name}={successor.address}",
                        check=False,
                        timeout=60,
                    )
                except subprocess.TimeoutExpired:
                    continue
                if result.returncode == 0:
                    deployment.sets[member.set_name].remove(member)
                    self.removed.append(member)
                    return log("replaced", member.name, successor.name)
                log("replace-member:", result.stderr[-200:].strip())
                time.sleep(0.5)
            violations.append(f"replace-member {member.name} did not end")

        deployment.sets[member.set_name].append(successor)
        self.threads.append(threading.Thread(target=repeat_command))
        self.threads[-1].start()

    def inject(self, fault, set_name, member):
        deployment, members = self.deployment, list(self.deployment.sets[set_name])
        if (
            fault in ("empty", "old_disk")
            and self.suspect_members.setdefault(set_name, member) is not member
        ):
            return
        if fault == "replace" and (
            self.threads or set_name == "config" or deployment.next_port % 200 > 95
        ):
            return
        log(fault, member.name)
        counters[fault] += 1
        saved_directory = member.data_directory + ".saved"
        if fault in ("kill", "term", "reboot", "empty", "old_disk", "save_disk"):
            if fault == "reboot":
                cut_power([member])
            member.stop(signal.SIGTERM if fault == "term" else signal.SIGKILL)
            if fault in ("empty", "old_disk") and rng.random() < 0.5:
                member.remove_marker()
            if fault == "save_disk" and os.path.exists(member.data_directory):
                shutil.rmtree(saved_directory, ignore_errors=True)
                subprocess.run(["cp", "-a", member.data_directory, saved_directory], check=True)
            if fault in ("empty", "old_disk"):
                member.remove_data()
            if fault == "old_disk" and os.path.exists(saved_directory):
                os.rename(saved_directory, member.data_directory)
            if rng.random() < 0.5:
                member.start()
        elif fault == "pause" and member.is_running():
            member.process.send_signal(signal.SIGSTOP)
        elif fault in ("isolate", "cut_link"):
            others = [node for node in members + deployment.routers if node is not member]
            for other in others if fault == "isolate" else [rng.choice(others)]:
                cut_link(other, member)
                if other.role != "router" and (fault == "isolate" or rng.random() < 0.7):
                    cut_link(member, other)
        elif fault == "step_down":
            try:
                deployment.run("step-down", set_name, check=False, timeout=2)
            except subprocess.TimeoutExpired:
                pass
        elif fault == "replace":
            self.replace(member)
        elif fault in ("power_cut", "kill_all"):
            if fault == "power_cut":
                cut_power(members)
            for other in members:
                if other.is_running():
                    other.process.kill()
            for other in members:
                other.stop()
                other.start()
        elif fault == "revive":
            self.heal_members(members if rng.random() < 0.5 else [member])

    def heal_members(self, members):
        run_nft("flush chain inet fault cuts")
        for member in members:
            if member.process is None:
                member.start()
            else:
                member.process.send_signal(signal.SIGCONT)

    def check_exits(self):
        for node in self.deployment.nodes.values():
            if node.process is not None and node.process.poll() is not None:
                violations.append(
                    f"{node.name} exited with {node.process.returncode}: {node.read_log()[-1500:]}"
                )
                node.process = None

    def run_round(self):
        deployment = self.deployment
        set_name = rng.choice(["shard0"] * 5 + ["config"])
        primary = deployment.wait_for_members(set_name)[0]
        for _ in range(rng.randint(1, 6)):
            self.check_exits()
            self.inject(
                rng.choice(FAULTS), set_name, rng.choice(deployment.sets[set_name] + [primary])
            )
            time.sleep(rng.choice([0, 0.01, 0.05, 0.2, 0.25, 0.5, 1, 2]) * (0.5 + rng.random()))
        self.check_exits()
        log("heal")
        self.heal_members(deployment.sets[set_name] + self.removed[-3:])
        while self.threads:
            self.threads.pop().join()
        for member in self.removed[:-3]:
            member.stop()
            member.remove_data()
            shutil.rmtree(member.data_directory + ".saved", ignore_errors=True)
        try:
            deployment.wait_for_members(set_name, 40)
            write_count, deadline = counters["writes"], time.monotonic() + 30
            while counters["writes"] < write_count + 20:
                if time.monotonic() > deadline:
                    raise TimeoutError("no writes for 30 s")
                time.sleep(0.05)
        except TimeoutError as error:
            violations.append(f"{error}: {deployment.run('status', check=False).stdout}")
        self.check_exits()
        self.suspect_members.clear()
        counters["rounds"] += 1


def case():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    settings = {
        "log_window_bytes": os.environ.get("LOG_WINDOW_BYTES")
        or rng.choice(["1MiB", "2MiB", "8MiB", "64MiB"]),
        "max_follower_lag_ms": LAG_BOUND_S * 1000,
        "use_direct_io": rng.random() < 0.7,
        "prewrite_log_segments": rng.random() < 0.8,
    }
    log(settings)
    deployment = Deployment(router_count=2, uses_groups=True, **settings)
    for node in deployment.nodes.values():
        mount_image(node)
    with deployment:
        first_port = deployment.routers[0].port
        marks = "".join(
            f"meta skgid {port} ct state new ct mark set {port};"
            for port in range(first_port, first_port + 100)
        )
        run_nft(
            "table inet fault "
            f"{{ chain marks {{ type filter hook output priority 0; {marks} }}; "
            f"chain cuts {{ type filter hook input priority 0; }}; }}"
        )
        for node in deployment.nodes.values():
            node.stop()
            node.start()
        clients = [
            deployment.connect(index, retryReads=False, socketTimeoutMS=15000) for index in range(2)
        ]
        clients[0].test.parcels.insert_many([{"_id": key, "count": 0} for key in range(KEY_COUNT)])
        clients[0].test.filler.insert_many(
            [{"_id": key, "label": os.urandom(10_000)} for key in range(1500)]
        )
        time.sleep(1)
        threads = [
            threading.Thread(target=run_writer, args=([clients[key % 2]], key), daemon=True)
            for key in range(KEY_COUNT)
        ]
        threads += [
            threading.Thread(target=run_reader, args=(clients, index > 1), daemon=True)
            for index in range(5)
        ]
        for thread in threads:
            thread.start()
        nemesis, deadline = Nemesis(deployment), time.monotonic() + DURATION_S
        while time.monotonic() < deadline and not violations:
            nemesis.run_round()
        is_stopped.set()
        if not violations:
            comparison = run_waybill(
                "compare-members", "--settings", deployment.settings_file, check=False
            )
            if comparison.returncode != 0:
                violations.append(f"compare-members: {comparison.stdout} {comparison.stderr}")
        for node in deployment.nodes.values():
            text = node.read_log()
            for event in (
                "rebuild_finished",
                "election_won",
                "apply_failed",
                "log_unreadable",
                "log_damaged",
                "fatal signal",
                '"level":"error"',
            ):
                counters[event] += text.count(event)
        log(dict(counters))
        if violations or counters['"level":"error"']:
            os.environ["KEEP"] = "1"
        for node in deployment.nodes.values():
            node.stop()
            if hasattr(node, "mount_point"):
                subprocess.run(["umount", node.mount_point], check=True)
    return "\n".join(violations[:5])


run_case(case)
