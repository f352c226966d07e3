"""Runs unchanged Waybill nodes in private network and mount namespaces.

Each node has its own loopback address and group id, so nft can match each link and direction. Each
member has its own ext4 file system on a loop device, so a shutdown ioctl discards unsynced writes
as a power loss does.
"""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
import uuid

from wire import Connection

WAYBILL = os.environ.get("WAYBILL", "build/release/waybill")
BASE_PORT = int(os.environ.get("BASE_PORT", "21000"))
FS_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7
FIFREEZE, FITHAW = 0xC0045877, 0xC0045878


def enter_namespaces():
    if os.environ.get("IS_IN_NAMESPACES") != "1":
        os.environ["IS_IN_NAMESPACES"] = "1"
        os.execvp(
            "unshare",
            ["unshare", "-n", "-m", "--propagation", "private", sys.executable, *sys.argv],
        )
    links = subprocess.run(
        ["ip", "-o", "link", "show", "up"], capture_output=True, text=True
    ).stdout
    if links.strip():
        raise RuntimeError("expected a new network namespace without active links")
    run_program("ip", "link", "set", "lo", "up")


def run_program(*arguments, **options):
    return subprocess.run(
        list(map(str, arguments)), check=True, capture_output=True, text=True, **options
    )


class Node:
    def __init__(self, root, name, role, set_name, number):
        self.name, self.role, self.set_name, self.number = name, role, set_name, number
        self.host, self.port = f"127.0.0.{10 + number}", BASE_PORT + number
        self.mount_point, self.image = f"{root}/{name}", f"{root}/images/{name}.img"
        self.process, self.is_mounted = None, False
        self.address = (self.host, self.port)


class Topology:
    def __init__(
        self,
        root,
        shard_count=3,
        router_count=3,
        has_loop_disks=True,
        has_memory_disks=False,
        disk_bytes=1 << 30,
        **settings,
    ):
        self.root, self.has_loop_disks, self.disk_bytes = root, has_loop_disks, disk_bytes
        self.has_memory_disks = has_memory_disks
        self.cluster_id = uuid.uuid4().hex[:16]
        self.settings = {"cache_bytes": "32MiB", **settings}
        self.shards = [f"shard{index}" for index in range(shard_count)]
        self.nodes, self.unexpected_exits = [], []
        for index in range(router_count):
            self.add_node(f"router-{index}", "router", None)
        for set_name in ["config", *self.shards]:
            for index in range(3):
                self.add_node(
                    f"{set_name}-{index}", "config" if set_name == "config" else "shard", set_name
                )
        self.routers = self.get_members(None)
        self.members = [node for node in self.nodes if node.set_name]
        self.marker_directory, self.settings_file = f"{root}/markers", f"{root}/cluster.toml"

    def add_node(self, name, role, set_name):
        self.nodes.append(Node(self.root, name, role, set_name, len(self.nodes)))

    def get_members(self, set_name):
        return [node for node in self.nodes if node.set_name == set_name]

    def format_members(self, set_name):
        return ",".join(
            f"{node.name}={node.host}:{node.port}" for node in self.get_members(set_name)
        )

    def start(self):
        os.makedirs(f"{self.root}/logs")
        os.makedirs(self.marker_directory)
        os.makedirs(f"{self.root}/images")
        if self.has_memory_disks:
            size = f"size={len(self.members) * self.disk_bytes}"
            run_program("mount", "-t", "tmpfs", "-o", size, "tmpfs", f"{self.root}/images")
        run_program(
            "mount", "-t", "tmpfs", "-o", "size=16m,mode=700", "tmpfs", self.marker_directory
        )
        with open(self.settings_file, "w") as output:
            output.write(
                f"cluster_id = '{self.cluster_id}'\nconfig_members = "
                f"'{self.format_members('config')}'\n"
            )
        marks = "\n".join(
            f"ct state new meta skgid {5000 + node.number} ct mark set {100 + node.number}"
            for node in self.nodes
        )
        run_program(
            "nft",
            "-f",
            "-",
            input=f"""table ip faults {{
            chain marks {{ type filter hook output priority -100; {marks}\n }}
            chain closed_sockets {{
                type filter hook output priority 1; meta skgid != 4999 accept;
                ct direction original ct mark != 0 counter meta priority set 1:4 ;
            }}
            chain delays {{ type filter hook output priority 0; }}
            chain power {{ type filter hook input priority -1; }}
            chain drops {{ type filter hook input priority 0; }}\n}}\n""",
        )
        run_program("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
        for class_id, rate in (("1:2", "300kbit"), ("1:3", "4mbit")):
            run_program(
                "tc",
                "class",
                "add",
                "dev",
                "lo",
                "parent",
                "1:",
                "classid",
                class_id,
                "htb",
                "rate",
                rate,
            )
        # Closed sockets, which have no group id, retransmit through this class. Without latency, a
        # late request would arrive together
        # with its cancellation and never run.
        run_program(
            "tc",
            "class",
            "add",
            "dev",
            "lo",
            "parent",
            "1:",
            "classid",
            "1:4",
            "htb",
            "rate",
            "300kbit",
            "burst",
            1,
            "cburst",
            1,
        )
        for node in self.members:
            os.makedirs(node.mount_point)
            if self.has_loop_disks:
                with open(node.image, "w") as image:
                    image.truncate(self.disk_bytes)
                run_program(
                    "mkfs.ext4",
                    "-q",
                    "-m0",
                    "-J",
                    "size=8",
                    "-E",
                    "lazy_itable_init=1,lazy_journal_init=1",
                    node.image,
                )
                self.mount_disk(node)
        for node in self.get_members("config"):
            self.start_node(node)
        with open(self.settings_file, "a") as output:
            command = [WAYBILL, "cluster", "init", "--settings", self.settings_file]
            subprocess.run(command, stdout=output, check=True)
        for node in self.nodes:
            self.start_node(node)
        for shard in self.shards:
            hosts = ",".join(f"{node.host}:{node.port}" for node in self.get_members(shard))
            self.run_until_ok("admin", {"addShard": f"{shard}/{hosts}"})

    def run_until_ok(self, database, command, timeout_s=60):
        connection, deadline = Connection(self.routers[0].address), time.monotonic() + timeout_s
        while not (reply := connection.run_command(database, command))["ok"]:
            if time.monotonic() > deadline:
                raise RuntimeError(f"{command} failed: {reply}")
            time.sleep(0.1)
        connection.close()
        return reply

    def mount_disk(self, node):
        run_program("mount", "-o", "loop,discard,noinit_itable", node.image, node.mount_point)
        node.is_mounted = True

    def start_node(self, node):
        if node.process:
            return
        command = [
            WAYBILL,
            node.role,
            "--settings",
            self.settings_file,
            "--name",
            node.name,
            "--listen",
            f"{node.host}:{node.port}",
            "--metrics-listen",
            f"{node.host}:{node.port + 100}",
            "--set",
            f"marker_directory={self.marker_directory}",
        ]
        if node.set_name:
            command += ["--data-directory", f"{node.mount_point}/data"]
        if node.role == "shard":
            command += ["--shard", node.set_name, "--members", self.format_members(node.set_name)]
        for name, value in self.settings.items():
            command += ["--set", f"{name}={value}"]
        with open(f"{self.root}/logs/{node.name}.log", "ab") as log:
            node.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=5000 + node.number
            )

    def check_exit(self, node):
        if node.process and node.process.poll() is not None:
            self.unexpected_exits.append(
                (node.name, node.process.returncode, time.strftime("%T", time.gmtime()))
            )
            node.process = None
            return True
        return False

    def signal_node(self, node, signal_number):
        if node.process:
            node.process.send_signal(signal_number)

    def stop_nodes(self, nodes, signal_number=signal.SIGKILL):
        for node in nodes:
            self.check_exit(node)
            self.signal_node(node, signal_number)
            self.signal_node(node, signal.SIGCONT)
        for node in nodes:
            if node.process:
                try:
                    code = node.process.wait(40)
                    if code not in (0, -signal_number):
                        self.unexpected_exits.append((node.name, code, "while stopping"))
                except subprocess.TimeoutExpired:
                    self.unexpected_exits.append((node.name, "no exit after 40 s", signal_number))
                    node.process.kill()
                    node.process.wait()
            node.process = None

    def delete_marker(self, node):
        path = f"{self.marker_directory}/{self.cluster_id}/{node.name}"
        if os.path.exists(path):
            os.remove(path)

    def control_disk(self, node, request):
        """Shuts down, freezes or thaws the member's own file system, and never any other."""
        descriptor = os.open(node.mount_point, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            if os.major(device) != LOOP_MAJOR or device == os.stat(self.root).st_dev:
                raise RuntimeError(f"{node.mount_point} is not a loop mount")
            fcntl.ioctl(descriptor, request, struct.pack("I", NO_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def hang_disks(self, nodes, duration_s):
        for node in nodes:
            self.control_disk(node, FIFREEZE)
        try:
            time.sleep(duration_s)
        finally:
            for node in nodes:
                self.control_disk(node, FITHAW)

    def fail_disks(self, nodes, duration_s):
        """Every read and write of the running members fails with EIO, and unsynced writes are lost.
        They may exit. The markers remain.
        """
        for node in nodes:
            self.check_exit(node)
            self.control_disk(node, FS_IOC_SHUTDOWN)
        time.sleep(duration_s)
        for node in nodes:
            if node.process:
                node.process.kill()
                if (code := node.process.wait()) < 0 and code != -signal.SIGKILL:
                    self.unexpected_exits.append(
                        (node.name, code, "after EIO", time.strftime("%T", time.gmtime()))
                    )
            node.process = None
            self.unmount_disk(node)
            self.mount_disk(node)

    def cut_power(self, nodes):
        """Discards the page cache and the uncommitted journal of each member's file system, and its
        marker.

        The host sends no FIN or RST, so its peers keep half-open connections. restore_power()
        reconnects it.
        """
        statements = [
            statement
            for node in nodes
            if node.set_name
            for statement in (
                f"ct mark {100 + node.number}",
                f"ip saddr {node.host}",
                f"ip daddr {node.host}",
            )
        ]
        run_program(
            "nft",
            "-f",
            "-",
            input="".join(
                f"add rule ip faults power {statement} drop\n" for statement in statements
            ),
        )
        pids = [f"pid={node.process.pid}," for node in nodes if node.process and node.set_name]
        for node in nodes:
            self.check_exit(node)
            self.signal_node(node, signal.SIGSTOP)
        for node in nodes:
            if node.is_mounted:
                self.control_disk(node, FS_IOC_SHUTDOWN)
        sockets = [
            line.split()
            for line in run_program("ss", "-Htnp").stdout.splitlines()
            if any(pid in line for pid in pids)
        ]
        for node in nodes:
            self.signal_node(node, signal.SIGKILL)
        # `ss -K` acts only in this network namespace.
        for first in range(0, len(sockets), 50):
            subprocess.run(
                [
                    "ss",
                    "-HKtn",
                    " or ".join(
                        f"( src {fields[3]} and dst {fields[4]} )"
                        for fields in sockets[first : first + 50]
                    ),
                ],
                capture_output=True,
            )
        for node in nodes:
            if node.process:
                node.process.wait()
            node.process = None
            if node.is_mounted:
                self.unmount_disk(node)
                self.mount_disk(node)
            self.delete_marker(node)

    def restore_power(self):
        run_program("nft", "flush", "chain", "ip", "faults", "power")

    def unmount_disk(self, node):
        for _ in range(100):
            if subprocess.run(["umount", node.mount_point], capture_output=True).returncode == 0:
                node.is_mounted = False
                return
            time.sleep(0.05)
        raise RuntimeError(f"cannot unmount {node.mount_point}")

    def set_links(self, rules):
        """Replaces all network faults. A rule is (sender, receiver, action), for packets in that
        direction.
        """
        actions = {
            "drop": ("drops", "drop"),
            "loss": ("drops", "numgen random mod 100 < 30 drop"),
            "reset": ("drops", "meta l4proto tcp tcp flags & rst == 0 reject with tcp reset"),
            "slow": ("delays", "meta priority set 1:2"),
            "limited": ("delays", "meta priority set 1:3"),
        }
        lines = ["flush chain ip faults drops", "flush chain ip faults delays"]
        for sender, receiver, action in rules:
            chain, statement = actions[action]
            lines.append(
                f"add rule ip faults {chain} ct mark {100 + sender.number} ip daddr "
                f"{receiver.host} {statement}"
            )
            lines.append(
                f"add rule ip faults {chain} ct mark {100 + receiver.number} ip saddr "
                f"{sender.host} {statement}"
            )
        run_program("nft", "-f", "-", input="\n".join(lines) + "\n")

    def get_state(self, node):
        import urllib.request

        try:
            text = (
                urllib.request.build_opener(urllib.request.ProxyHandler({}))
                .open(f"http://{node.host}:{node.port + 100}/metrics", timeout=0.5)
                .read()
                .decode()
            )
        except Exception:
            return None
        for line in text.splitlines():
            if line.startswith("waybill_member_state") and line.endswith(" 1"):
                return line.split('state="')[1].split('"')[0]

    def find_primary(self, set_name):
        return next(
            (node for node in self.get_members(set_name) if self.get_state(node) == "primary"), None
        )

    def is_healthy(self, set_name):
        return sorted(str(self.get_state(node)) for node in self.get_members(set_name)) == [
            "follower",
            "follower",
            "primary",
        ]

    def run_waybill(self, *arguments, timeout=120):
        return subprocess.run(
            [WAYBILL, *arguments, "--settings", self.settings_file],
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def destroy(self, keeps_data=False):
        self.stop_nodes(self.nodes)
        for node in self.members:
            if node.is_mounted:
                self.unmount_disk(node)
            if not keeps_data:
                shutil.rmtree(node.mount_point, ignore_errors=True)
                shutil.rmtree(node.mount_point + ".old", ignore_errors=True)
                if os.path.exists(node.image):
                    os.remove(node.image)
        for directory in (self.marker_directory, f"{self.root}/images"):
            subprocess.run(["umount", directory], capture_output=True)
