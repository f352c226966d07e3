"""A cluster with TLS in a ZoneNetwork, started node by node as docs/deployment.md describes."""

import json
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from zone_network import ZoneNetwork

ZONE_NAMES = ["a", "b", "c", "far"]
FAR_ZONE = 3
SET_NAMES = ["config", "shard0", "shard1"]
PORT = 27017


def wait_until(predicate: Callable[[], object], description: str, timeout_s: float = 120) -> float:
    """Returns the seconds that it has waited."""
    start_time = time.monotonic()
    while not predicate():
        if time.monotonic() > start_time + timeout_s:
            raise TimeoutError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(0.2)
    return time.monotonic() - start_time


@dataclass
class Node:
    name: str
    role: str
    zone: int
    host: str
    set_name: str = ""
    process: subprocess.Popen[bytes] | None = None

    def format_entry(self) -> str:
        return f"{self.name}={self.host}:{PORT}"


class ZoneCluster:
    """Each set has a member in each of the first three zones. Every node has its own address."""

    def __init__(self, binary: str, network: ZoneNetwork, assignments: list[str]) -> None:
        """`assignments` are further settings of every node, as NAME=VALUE."""
        self.binary, self.network, self.assignments = binary, network, assignments
        self.root = Path(tempfile.mkdtemp(prefix="waybill-zones-"))
        self.markers = tempfile.mkdtemp(prefix="waybill-zones-", dir="/dev/shm")
        self.settings_file = self.root / "cluster.toml"
        self.nodes: dict[str, Node] = {}
        self.benches: list[subprocess.Popen[str]] = []
        # Where commands and the load generator run.
        self.operator_zone = 0
        for set_name in SET_NAMES:
            for zone in range(3):
                self.add_member(set_name, zone, zone)
        self.routers = [self.add_node(f"router-{zone}", "router", zone) for zone in range(2)]

    def close(self) -> None:
        for bench in self.benches:
            bench.kill()
            bench.wait()
        for node in self.nodes.values():
            self.stop_node(node)
        shutil.rmtree(self.markers)

    def add_node(self, name: str, role: str, zone: int, set_name: str = "") -> Node:
        self.nodes[name] = Node(name, role, zone, f"10.0.{zone}.{len(self.nodes) + 2}", set_name)
        return self.nodes[name]

    def add_member(self, set_name: str, index: int, zone: int) -> Node:
        role = "config" if set_name == "config" else "shard"
        return self.add_node(f"{set_name}-{index}", role, zone, set_name)

    def list_founders(self, set_name: str) -> list[Node]:
        return [self.nodes[f"{set_name}-{zone}"] for zone in range(3)]

    def start(self, seeds: list[Node]) -> None:
        """Starts every node that has been added. `seeds` follow the founders in config_members."""
        credentials = self.root / "credentials"
        hosts = [node.host for node in self.nodes.values()]
        self.run_waybill("generate-credentials", "--directory", str(credentials), "--host", *hosts)
        settings = {
            "cluster_id": "zones",
            "config_members": [
                node.format_entry() for node in self.list_founders("config") + seeds
            ],
            "credentials_directory": str(credentials),
            "marker_directory": self.markers,
            "cache_bytes": "64MiB",
            "log_window_bytes": "64MiB",
            "dead_member_timeout_ms": 3000,
        }
        lines = [f"{name} = {json.dumps(value)}\n" for name, value in settings.items()]
        self.settings_file.write_text("".join(lines))
        for node in self.list_founders("config"):
            self.start_node(node)
        uuid_line = self.run_command("init").stdout
        assert "cluster_uuid" in tomllib.loads(uuid_line)
        self.settings_file.write_text("".join(lines) + uuid_line)
        for node in self.nodes.values():
            if node.process is None:
                self.start_node(node)
        for set_name in SET_NAMES[1:]:
            members = ",".join(f"{node.host}:{PORT}" for node in self.list_founders(set_name))
            code = (
                "import sys, pymongo; pymongo.MongoClient(sys.argv[1]).admin.command(*sys.argv[2:])"
            )
            python = str(Path(__file__).parent.parent / "build/peers/clients/bin/python")
            command = [python, "-c", code, self.get_uri(), "addShard", f"{set_name}/{members}"]
            subprocess.run([*self.network.get_prefix(self.operator_zone), *command], check=True)

    def start_node(self, node: Node) -> None:
        settings = {"listen": f"{node.host}:{PORT}", "failure_domain": ZONE_NAMES[node.zone]}
        if node.role != "router":
            settings["data_directory"] = str(self.root / node.name)
        if node.role == "shard":
            founders = self.list_founders(node.set_name)
            settings["shard"] = node.set_name
            settings["members"] = ",".join(founder.format_entry() for founder in founders)
        command = [
            self.binary,
            node.role,
            "--name",
            node.name,
            "--settings",
            str(self.settings_file),
        ]
        command += [f"--set={name}={value}" for name, value in settings.items()]
        command += [f"--set={assignment}" for assignment in self.assignments]
        with (self.root / f"{node.name}.log").open("a") as log:
            node.process = subprocess.Popen(
                [*self.network.get_prefix(node.zone), *command], stdout=log, stderr=log
            )

    def stop_node(self, node: Node, signal_number: int = signal.SIGKILL) -> None:
        if node.process is not None:
            node.process.send_signal(signal_number)
            node.process.wait()
        node.process = None

    def remove_marker(self, node: Node) -> None:
        Path(self.markers, "zones", node.name).unlink(missing_ok=True)

    def run_waybill(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [*self.network.get_prefix(self.operator_zone), self.binary, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        if check and result.returncode != 0:
            raise RuntimeError(f"{arguments[:2]} exited with {result.returncode}: {result.stderr}")
        return result

    def run_command(self, *arguments: str, check: bool = True) -> subprocess.CompletedProcess[str]:
        target = ["--settings", str(self.settings_file)]
        return self.run_waybill("cluster", *arguments, *target, check=check)

    def read_status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.run_command("status", "--json").stdout)
        return status

    def read_nodes(self) -> dict[str, dict[str, Any]]:
        return {node["name"]: node for node in self.read_status()["nodes"]}

    def is_healthy(self) -> bool:
        return not self.read_status()["problems"]

    def get_uri(self) -> str:
        credentials = self.root / "credentials"
        password = (credentials / "root-password").read_text().strip()
        hosts = ",".join(f"{router.host}:{PORT}" for router in self.routers)
        return f"mongodb://root:{password}@{hosts}/?tls=true&tlsCAFile={credentials}/authority.pem"

    def start_bench(self, *flags: str) -> subprocess.Popen[str]:
        """Returns once the checked workload is running."""
        log_path = self.root / f"bench-{len(self.benches)}.log"
        command = [self.binary, "bench", "--uri", self.get_uri(), "--documents", "20000", *flags]
        with log_path.open("w") as log:
            bench = subprocess.Popen(
                [*self.network.get_prefix(self.operator_zone), *command, "--threads", "2"],
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        self.benches.append(bench)
        wait_until(
            lambda: "running for" in log_path.read_text() or bench.poll() is not None,
            "the workload",
        )
        return bench


def read_report(bench: subprocess.Popen[str]) -> dict[str, Any]:
    report: dict[str, Any] = json.loads(bench.communicate()[0].splitlines()[-1])
    return report
