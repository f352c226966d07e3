"""Injects one disk fault per trial into a shard member during one activity, and then checks every
document.

Usage: member_faults.py SECONDS SEED [ACTIVITY,...]. Prints one line per trial. Exits with 1 after a
violation.
"""

import glob
import os
import random
import re
import shutil
import sys
import time

import bson
from archive_support import read_backup_documents
from harness import Cluster, is_running, run_case, run_waybill, wait_until
from pymongo import DeleteOne, ReadPreference, ReplaceOne, UpdateOne
from pymongo.errors import PyMongoError
from single_fault import ALL_ACTIONS, SingleFault

ID_COUNT = 1200


class Violation(Exception):
    pass


class Trials:
    def __init__(self, cluster, fault):
        self.cluster, self.fault = cluster, fault
        self.client = cluster.connect(maxPoolSize=4)
        self.database = self.client.test
        self.parcels = self.database.parcels
        self.model, self.version = {}, 0
        self.client.admin.command("enableSharding", "test", primaryShard="shard0")
        self.client.admin.command("shardCollection", "test.parcels", key={"_id": 1})
        self.client.admin.command("split", "test.parcels", middle={"_id": ID_COUNT * 2 // 3})
        self.parcels.create_index("group")
        self.upper_owner = "shard0"
        self.write_documents(range(ID_COUNT))
        self.nodes = {node["name"]: node for node in cluster.list_nodes()}
        self.log_offsets = {}

    def retry(self, action, timeout_s=45):
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return action()
            except PyMongoError as error:
                self.errors.append(str(error)[:110])
                if time.monotonic() > deadline:
                    raise Violation(f"unavailable: {error}") from error
                self.start_exited_nodes()
                time.sleep(0.1)

    errors = []

    def write_documents(self, ids):
        requests = []
        for key in ids:
            self.version += 1
            choice = random.random()
            if key in self.model and choice < 0.2:
                del self.model[key]
                requests.append(DeleteOne({"_id": key}))
            elif key in self.model and choice < 0.6:
                self.model[key].update(version=self.version, group=self.version % 50)
                requests.append(
                    UpdateOne(
                        {"_id": key},
                        {"$set": {"version": self.version, "group": self.version % 50}},
                    )
                )
            else:
                size = 600_000 if key % 500 == 7 else 1500
                self.model[key] = {
                    "_id": key,
                    "version": self.version,
                    "group": self.version % 50,
                    "label": random.randbytes(size),
                }
                requests.append(ReplaceOne({"_id": key}, dict(self.model[key]), upsert=True))
        self.retry(lambda: self.parcels.bulk_write(requests))

    def write_batches(self, count):
        for _ in range(count):
            self.write_documents(random.sample(range(ID_COUNT), 60))

    def compare(self, name, documents, model=None):
        model = self.model if model is None else model
        found = {document["_id"]: document for document in documents}
        if found != model or len(documents) != len(model):
            wrong = [key for key in found if key in model and found[key] != model[key]]
            raise Violation(
                f"{name}: {len(documents)} of {len(model)}; missing "
                f"{sorted(model.keys() - found.keys())[:10]} "
                f"extra {sorted(found.keys() - model.keys())[:10]} wrong {wrong[:10]}"
            )

    def check_reads(self, preference=ReadPreference.PRIMARY):
        with self.client.start_session(causal_consistency=True) as session:
            self.retry(
                lambda: list(
                    self.parcels.find({"_id": {"$in": [0, ID_COUNT - 1]}}, session=session)
                )
            )
            parcels = self.parcels.with_options(read_preference=preference)
            queries = {
                "key": lambda: [
                    document
                    for first in range(0, ID_COUNT, 100)
                    for document in parcels.find(
                        {"_id": {"$in": list(range(first, first + 100))}}, session=session
                    )
                ],
                "scan": lambda: list(parcels.find(session=session)),
                "descending": lambda: list(parcels.find(session=session).sort("_id", -1)),
                "index": lambda: list(
                    parcels.find({"group": {"$gte": 0}}, session=session).hint("group_1")
                ),
            }
            for name in random.sample(sorted(queries), 4):
                self.compare(f"{name} {preference.name}", self.retry(queries[name]))

    def start_exited_nodes(self, excluded=None):
        for node in self.cluster.list_nodes():
            if node["name"] != (excluded or self.stopped) and not (
                node.get("pid") and is_running(node["pid"])
            ):
                self.cluster.run("start-node", node["name"], check=False)

    stopped = None

    def wait_for_health(self):
        def is_healthy():
            nodes = [
                node
                for node in self.cluster.list_nodes()
                if node["name"].startswith(("shard", "config"))
            ]
            if any(not (node.get("pid") and is_running(node["pid"])) for node in nodes):
                self.start_exited_nodes()
            states = [node["state"] for node in nodes]
            return (
                states.count("primary") == 3
                and states.count("follower") == 6
                and not any(node.get("damage") for node in nodes)
            )

        try:
            wait_until(is_healthy, "health", 40)
        except TimeoutError:
            raise Violation(
                "no recovery:\n" + self.cluster.run("status", check=False).stdout
            ) from None

    def read_new_logs(self):
        events = []
        for name, node in self.nodes.items():
            with open(node["log_file"], errors="replace") as log:
                log.seek(self.log_offsets.get(name, 0))
                for line in log.read().splitlines():
                    if not line.startswith("{") and "#" not in line[:4] and line.strip():
                        events.append(f"{name}:RAW {line[:260]}")
                    elif '"level":"error"' in line or "rebuild_f" in line or "fatal" in line:
                        event = re.search(r'"event":"(\w+)"', line)
                        events.append(
                            f"{name}:{event and event[1]}"
                            + (
                                line[line.find('"message') :][:220]
                                if "fatal" in line or "apply_f" in line
                                else ""
                            )
                        )
                self.log_offsets[name] = log.tell()
        return list(dict.fromkeys(events))[:8]

    def arm(self, node):
        with open(os.path.join(self.cluster.directory, "run", f"{node['name']}.toml")) as file:
            cluster_id = re.search(r"cluster_id = ['\"](.*)['\"]", file.read())[1]
        self.victim = node
        self.fault.arm(
            node["data_directory"],
            int(os.environ.get("ACTIONS", ALL_ACTIONS)),
            os.environ.get("OPERATIONS", ""),
            os.environ.get("PATH_PART", ""),
            skip_count=random.choice([0, 0, 0, 1, 2, 5, 20]),
            max_site_count=self.site_limits.get(self.activity, 1),
            marker=f"/dev/shm/waybill-{os.geteuid()}/{cluster_id}/{node['name']}",
        )

    site_limits = {}

    def get_members(self, name="shard0"):
        def find_members():
            nodes = sorted(
                (node for node in self.cluster.list_nodes() if node["name"].startswith(f"{name}-")),
                key=lambda node: node["state"] != "primary",
            )
            if any(not (node.get("pid") and is_running(node["pid"])) for node in nodes):
                self.errors.append("LATE EXIT")
                self.start_exited_nodes()
            return [node["state"] for node in nodes] == [
                "primary",
                "follower",
                "follower",
            ] and nodes

        try:
            return wait_until(find_members, f"the members of {name}")
        except TimeoutError:
            raise Violation(
                "no recovery:\n" + self.cluster.run("status", check=False).stdout
            ) from None

    def run_writes(self):
        self.arm(random.choice(self.get_members()[:2]))
        for _ in range(12):
            self.write_batches(1)
            if self.fault.has_fired():
                break

    def run_reads(self):
        self.arm(self.get_members()[0])
        self.check_reads()

    def run_compact(self):
        node = self.get_members()[0]
        self.write_batches(3)
        self.arm(node)
        open(f"{node['data_directory']}/store/compact", "w").close()
        self.write_batches(2)
        time.sleep(0.5)

    def run_restart(self):
        node = random.choice(self.get_members())
        self.write_batches(2)
        self.cluster.kill_node(node)
        self.arm(node)
        self.cluster.run("start-node", node["name"], check=False)
        self.write_batches(1)
        time.sleep(0.2)

    def run_damage(self):
        """Damages one file on the disk, of a running or a killed member."""
        node = self.victim = random.choice(self.get_members())
        self.write_batches(random.choice([1, 4]))
        is_killed = random.random() < 0.7
        if is_killed:
            self.cluster.kill_node(node)
        pattern = random.choice(
            ["store/*/MANIFEST*"] * 4
            + ["store/*/*.sst"] * 4
            + ["store/*/*.values"] * 4
            + ["replication/log/*.segment"] * 3
            + ["store/*/CURRENT", "store/*/IDENTITY", "store/*/*.log", "replication/vote"]
        )
        path = random.choice(glob.glob(f"{node['data_directory']}/{pattern}") or ["/nonexistent"])
        kind, offset = random.choice(["flip", "flip", "zero", "truncate", "delete"]), 0
        try:
            with open(path, "r+b") as file:
                content = file.read()
                offset = random.choice(
                    [
                        random.randrange(len(content) + 1),
                        max(0, len(content) - random.randrange(1, 1500)),
                    ]
                )
                if "MANIFEST" in path and len(content) < 32768:
                    headers = [0]
                    while headers[-1] + 7 < len(content):
                        headers.append(
                            headers[-1]
                            + 7
                            + int.from_bytes(content[headers[-1] + 4 : headers[-1] + 6], "little")
                        )
                    offset = random.choice(headers[-12:-1] or [0]) + (
                        random.choice([4, 5, 6]) if kind == "flip" else 0
                    )
                file.seek(offset)
                if kind == "flip" and offset < len(content):
                    file.write(bytes([content[offset] ^ 1 << random.randrange(8)]))
                elif kind == "zero":
                    file.write(bytes(min(512, len(content) - offset)))
                elif kind == "truncate":
                    file.truncate(offset)
                elif kind == "delete":
                    os.unlink(path)
        except FileNotFoundError:
            kind = "none"
        self.fault.control.report = f"{kind} {path} offset={offset} is_killed={is_killed}".encode()
        self.fault.control.has_fired = 1
        if not is_killed:
            self.check_reads()
            self.write_batches(6)
            self.check_reads()
            if is_running(node["pid"]):
                self.cluster.kill_node(node)
        self.cluster.run("start-node", node["name"], check=False)

    def run_config(self):
        node = random.choice(self.get_members("config"))
        self.cluster.kill_node(node)
        self.arm(node)
        self.cluster.run("start-node", node["name"], check=False)
        time.sleep(0.2)

    def run_election(self):
        self.arm(random.choice(self.get_members()))
        self.cluster.run("step-down", "shard0", check=False)

    def run_rebuild(self, is_source=False):
        primary, node, _ = self.get_members()
        self.cluster.kill_node(node)
        self.stopped = node["name"]
        self.write_batches(22)
        self.stopped = None
        self.arm(primary if is_source else node)
        if not is_source:
            self.fault.control.is_armed = 0
        self.cluster.run(
            "start-node", node["name"], check=False
        ) if is_source else self.start_and_arm(node)
        time.sleep(0.3)
        self.wait_for_health()
        self.victim = node

    def start_and_arm(self, node):
        self.fault.control.path_part = random.choice(
            [b"staging", b"installing", b"installing", b""]
        )
        self.fault.control.is_armed = 1
        self.cluster.run("start-node", node["name"], check=False)

    def run_source(self):
        self.run_rebuild(True)

    def run_move(self):
        target = "shard1" if self.upper_owner == "shard0" else "shard0"
        self.arm(self.get_members()[0])
        self.retry(
            lambda: self.client.admin.command(
                "moveRange",
                "test.parcels",
                min={"_id": ID_COUNT * 2 // 3},
                max={"_id": bson.MaxKey()},
                toShard=target,
            )
        )
        self.upper_owner = target

    def run_index(self):
        self.arm(self.get_members()[0])
        self.retry(lambda: self.parcels.create_index("version"))
        self.fault.control.is_armed = 0
        self.compare(
            "new index",
            self.retry(lambda: list(self.parcels.find({"version": {"$gte": 0}}).hint("version_1"))),
        )
        self.retry(
            lambda: (
                "version_1" in self.parcels.index_information()
                and self.parcels.drop_index("version_1")
            )
        )

    def run_rekey(self):
        model = {
            key: {"_id": key, "group": key % 37, "label": random.randbytes(1500)}
            for key in range(400)
        }
        others = self.database.others
        self.retry(others.drop)
        self.retry(
            lambda: others.bulk_write(
                [ReplaceOne({"_id": key}, document, upsert=True) for key, document in model.items()]
            )
        )
        self.arm(self.get_members()[0])
        self.retry(
            lambda: self.client.admin.command("shardCollection", "test.others", key={"group": 1})
        )
        self.compare("rekeyed", self.retry(lambda: list(others.find())), model)

    def run_multi(self):
        self.arm(self.get_members()[0])
        self.version += 1
        result = self.retry(
            lambda: self.parcels.update_many(
                {"group": {"$gte": 0}} if random.random() < 0.5 else {},
                {"$set": {"version": self.version}},
            )
        )
        for document in self.model.values():
            document["version"] = self.version
        if result.matched_count != len(self.model):
            raise Violation(f"updateMany matched {result.matched_count} of {len(self.model)}")

    def run_backup(self):
        directory = os.path.join(self.cluster.root, "backup")
        shutil.rmtree(directory, ignore_errors=True)
        self.arm(random.choice(self.get_members()))
        if (
            run_waybill(
                "backup", "--directory", self.cluster.directory, "--output", directory, check=False
            ).returncode
            == 0
        ):
            documents = read_backup_documents(directory)
            self.compare("backup", [document for document in documents if "version" in document])

    def run_trial(self, activity):
        self.activity, self.errors = activity, []
        start_time = time.monotonic()
        violation = None
        try:
            getattr(self, f"run_{activity}")()
            report = self.fault.disarm()
            if report is None:
                self.site_limits[activity] = min(
                    250, self.site_limits.get(activity, 1) + (random.random() < 0.3)
                )
                if events := [
                    event for event in self.read_new_logs() if "rebuild_finished" not in event
                ]:
                    print(f"{time.strftime('%T')} {activity} without a fault: {events}", flush=True)
                self.wait_for_health()
                return
            self.start_exited_nodes()
            self.check_reads()
            self.write_batches(2)
            self.wait_for_health()
            if (
                self.victim["name"].startswith("shard")
                and self.get_members()[0]["name"] != self.victim["name"]
            ):
                for _ in range(3):
                    self.cluster.run("step-down", "shard0", check=False)
                    if self.get_members()[0]["name"] == self.victim["name"]:
                        break
                else:
                    self.check_reads(ReadPreference.SECONDARY)
                    self.check_reads(ReadPreference.SECONDARY)
            self.check_reads()
            compared = random.random() < 0.2 and run_waybill(
                "compare-members", "--directory", self.cluster.directory, check=False
            )
            if compared and compared.returncode != 0:
                self.errors.append(
                    "COMPARE " + (compared.stdout + compared.stderr)[-300:].replace("\n", " ")
                )
                if "differ" in compared.stdout + compared.stderr:
                    raise Violation(compared.stdout + compared.stderr)
        except Violation as error:
            violation = error
        report = (self.fault.disarm() or "").replace(self.cluster.directory, "")
        print(
            (
                f"{time.strftime('%T')} {activity} {time.monotonic() - start_time:.1f}s {report} "
                f"| {self.read_new_logs()} | {list(dict.fromkeys(self.errors))[:2]}"
            ),
            flush=True,
        )
        if violation:
            print(f"VIOLATION {violation}", flush=True)
        return violation


def case():
    deadline = time.monotonic() + int(sys.argv[1])
    random.seed(int(sys.argv[2]))
    activities = (
        sys.argv[3]
        if len(sys.argv) > 3
        else "writes,reads,compact,restart,election,rebuild,source,move,index,rekey,multi,backup"
    ).split(",")
    violation_count = 0
    while time.monotonic() < deadline:
        os.environ.pop("LD_PRELOAD", None)
        cluster = Cluster(
            2,
            1,
            cache_bytes="1MiB",
            log_window_bytes="512KiB",
            balancer_enabled="false",
            balancer_primary_interval_ms=0,
            range_removal_delay_ms=200,
            read_thread_count=2,
            maintenance_bytes_per_second=0,
            election_timeout_ms=400,
        )
        fault = SingleFault(cluster.root)
        with cluster:
            trials = Trials(cluster, fault)
            while time.monotonic() < deadline:
                if trials.run_trial(random.choice(activities)):
                    violation_count += 1
                    if "EVIDENCE_DIRECTORY" in os.environ:
                        shutil.copytree(
                            cluster.directory,
                            f"{os.environ['EVIDENCE_DIRECTORY']}/{os.path.basename(cluster.root)}",
                            ignore=shutil.ignore_patterns(
                                "ballast", "*.segment", "*.sst", "*.values", "*.trash", "spare*"
                            ),
                            dirs_exist_ok=True,
                        )
                    break
    return f"{violation_count} violations" if violation_count else None


if __name__ == "__main__":
    run_case(case)
