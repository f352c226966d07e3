"""Starts nodes one by one on loopback, as 'Deploy on several hosts' in operations.md does."""

import json
import os
import shutil
import signal
import subprocess
import tempfile

from harness import BASE_PORT, WAYBILL, run_waybill, wait_until
from pymongo import MongoClient


class Node:
    def __init__(self, deployment, name, role, port, set_name=None, members=None):
        self.deployment, self.name, self.role, self.port = deployment, name, role, port
        self.set_name, self.members = set_name, members
        self.address = f"127.0.0.1:{port}"
        self.data_directory = os.path.join(deployment.root, name)
        self.log_file = self.data_directory + ".log"
        self.marker_path = os.path.join(deployment.marker_directory, deployment.cluster_id, name)
        self.process, self.settings, self.environment = None, {}, {}

    def start(self):
        command = [
            self.deployment.binary,
            self.role,
            "--name",
            self.name,
            "--settings",
            self.deployment.settings_file,
        ]
        settings = {
            "listen": self.address,
            "metrics_listen": f"127.0.0.1:{self.port + 100}",
            **self.settings,
        }
        if self.role != "router":
            settings["data_directory"] = self.data_directory
        if self.role == "shard":
            settings.update(shard=self.set_name, members=self.members)
        for name, value in settings.items():
            command += ["--set", f"{name}={value}"]
        # The group lets a packet filter tell the nodes' outbound connections apart.
        group = self.port if self.deployment.uses_groups else None
        with open(self.log_file, "a") as log:
            self.process = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=group,
                env={**os.environ, **self.environment},
            )
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, signal_number=signal.SIGKILL):
        if self.is_running():
            self.process.send_signal(signal_number)
            self.process.send_signal(signal.SIGCONT)
            self.process.wait()
        self.process = None

    def remove_marker(self):
        """Has the effect of a reboot on a stopped member."""
        if os.path.exists(self.marker_path):
            os.remove(self.marker_path)

    def remove_data(self):
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def read_log(self):
        with open(self.log_file, errors="replace") as log:
            return log.read()


class Deployment:
    """Starts on entry. Exit kills every node and deletes its files, unless KEEP=1."""

    def __init__(
        self, shard_count=1, router_count=1, uses_groups=False, binary=WAYBILL, **settings
    ):
        # Of the nodes that are started from now on.
        self.binary = binary
        self.root = tempfile.mkdtemp(prefix="waybill-case-")
        self.marker_directory = tempfile.mkdtemp(prefix="waybill-case-", dir="/dev/shm")
        self.cluster_id, self.uses_groups = "case", uses_groups
        self.settings_file = os.path.join(self.root, "cluster.toml")
        self.target_arguments = ["--settings", self.settings_file]
        self.settings = {
            "cache_bytes": "64MiB",
            "marker_directory": self.marker_directory,
            **settings,
        }
        self.nodes, self.next_port = {}, BASE_PORT
        self.routers = [self.add_node(f"router-{index}", "router") for index in range(router_count)]
        self.shard_names = [f"shard{index}" for index in range(shard_count)]
        self.sets = {}
        for set_name in ["config", *self.shard_names]:
            self.sets[set_name] = []
            members = [self.add_member(set_name, f"{set_name}-{index}") for index in range(3)]
            self.sets[set_name] = members
            for member in members:
                member.members = self.format_members(set_name)
        self.write_settings()

    def add_node(self, name, role, *arguments):
        self.nodes[name] = Node(self, name, role, self.next_port, *arguments)
        self.next_port += 1
        return self.nodes[name]

    def add_member(self, set_name, name):
        """The member gets the set's present list, which does not include it."""
        return self.add_node(
            name,
            "config" if set_name == "config" else "shard",
            set_name,
            self.format_members(set_name),
        )

    def format_members(self, set_name):
        return ",".join(f"{member.name}={member.address}" for member in self.sets[set_name])

    def write_settings(self):
        settings = {
            "cluster_id": self.cluster_id,
            "config_members": self.format_members("config"),
            **self.settings,
        }
        with open(self.settings_file, "w") as output:
            output.writelines(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())

    def __enter__(self):
        try:
            for node in self.nodes.values():
                node.start()
            client = self.connect()
            for name in self.shard_names:
                client.admin.command(
                    "addShard", f"{name}/" + ",".join(member.address for member in self.sets[name])
                )
            for name in self.sets:
                self.wait_for_members(name)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for node in self.nodes.values():
            node.stop()
        shutil.rmtree(self.marker_directory, ignore_errors=True)
        if os.environ.get("KEEP") == "1":
            print(f"kept {self.root}")
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def connect(self, router_index=0, **options):
        return MongoClient("127.0.0.1", self.routers[router_index].port, **options)

    def run(self, action, *arguments, **options):
        return run_waybill(
            "cluster", action, "--settings", self.settings_file, *arguments, **options
        )

    def get_status(self):
        """Returns the reports of `cluster status` by node name."""
        output = self.run("status", "--json", check=False).stdout
        return {node["name"]: node for node in json.loads(output or '{"nodes": []}')["nodes"]}

    def wait_for_members(self, set_name, timeout_s=60):
        """Returns the primary and the two followers."""

        def get_members():
            status = self.get_status()

            def get_state(member):
                return status.get(member.name, {}).get("state")

            members = sorted(self.sets[set_name], key=lambda member: get_state(member) != "primary")
            return (
                members
                if list(map(get_state, members)) == ["primary", "follower", "follower"]
                else None
            )

        return wait_until(get_members, f"a primary and two followers in {set_name}", timeout_s)

    def replace_member(self, member, name):
        successor = self.add_member(member.set_name, name).start()
        wait_until(lambda: "node_started" in successor.read_log(), f"{name} to start")
        self.run("replace-member", member.name, "--with", f"{name}={successor.address}")
        self.sets[member.set_name] = [
            successor if other is member else other for other in self.sets[member.set_name]
        ]
        return successor
