"""Clusters whose stored state a released binary wrote, unpacked from upgrade/fixtures.

A missing fixture is created, which needs the release's binary: `scripts/build_releases.sh COMMIT`.
"""

import os
import shutil
import signal
import socket
import subprocess
import tempfile
import zlib
from pathlib import Path

from deployment import Deployment
from harness import WAYBILL, Cluster, wait_until

FIXTURE_DIRECTORY = Path(__file__).resolve().parents[1] / "upgrade/fixtures"
# Members' addresses are part of the data, so a fixture's ports depend only on its name.
FIRST_PORT, PORT_BLOCK_SIZE, PORT_BLOCK_COUNT = 15000, 125, 40


def get_release_binary(commit):
    return os.path.join(os.environ["WAYBILL_PEERS"], "releases", commit, "waybill")


def get_base_port(name):
    """Names that are equal up to the first period share their ports."""
    checksum = zlib.crc32(name.partition(".")[0].encode())
    return FIRST_PORT + PORT_BLOCK_SIZE * (checksum % PORT_BLOCK_COUNT)


def lock_port_block(base_port):
    """Returns a socket that holds the lock until it is closed."""
    lock = socket.socket(socket.AF_UNIX)

    def try_lock():
        try:
            lock.bind(f"\0waybill-fixture-{base_port}")
        except OSError:
            return False
        return True

    wait_until(try_lock, f"the ports from {base_port}", timeout_s=300)
    return lock


class SavedState:
    """On entry, every node is stopped, and `root` holds what `create_state(self)` left there under
    the release `commit`. Without a commit, this release creates the state, and nothing is saved.
    """

    def set_fixture(self, name, commit, create_state):
        self.fixture_path = FIXTURE_DIRECTORY / f"{name}.tar.xz"
        self.commit, self.create_state = commit, create_state
        self.port_lock = lock_port_block(get_base_port(name))

    def __enter__(self):
        try:
            if self.commit and self.fixture_path.exists():
                self.unpack_fixture()
            else:
                self.binary = get_release_binary(self.commit) if self.commit else WAYBILL
                super().__enter__()
                self.create_state(self)
                self.stop_nodes()
                if self.commit:
                    self.pack_fixture()
        except BaseException:
            self.__exit__()
            raise
        self.binary = WAYBILL
        return self

    def __exit__(self, *_):
        super().__exit__()
        shutil.rmtree(self.marker_directory, ignore_errors=True)
        self.port_lock.close()

    def pack_fixture(self):
        # Without its restart markers, a set would recover as after a power cut.
        shutil.copytree(self.marker_directory, Path(self.root, "markers"))
        patterns = ["LOG*", "spare", "./*.log", "./cluster/logs", "./cluster/run"]
        command = ["tar", "--sort=name", "--no-wildcards-match-slash"]
        command += [f"--exclude={pattern}" for pattern in patterns]
        command += ["--use-compress-program=xz -9", "-cf", self.fixture_path, "-C", self.root, "."]
        subprocess.run(command, check=True)

    def unpack_fixture(self):
        subprocess.run(["tar", "-xf", self.fixture_path, "-C", self.root], check=True)
        shutil.copytree(Path(self.root, "markers"), self.marker_directory, dirs_exist_ok=True)
        self.write_settings()


class SavedCluster(SavedState, Cluster):
    def __init__(self, name, commit, create_state, shard_count=1, **settings):
        self.set_fixture(name, commit, create_state)
        self.marker_directory = tempfile.mkdtemp(prefix="waybill-case-", dir="/dev/shm")
        settings["marker_directory"] = self.marker_directory
        super().__init__(shard_count, 1, get_base_port(name), **settings)

    def write_settings(self):
        path = Path(self.directory, "cluster.toml")
        path.write_text(
            "".join(
                f"marker_directory = '{self.marker_directory}'\n"
                if line.startswith("marker_directory")
                else line
                for line in path.read_text().splitlines(keepends=True)
            )
        )

    def start_nodes(self):
        self.run("start")

    def stop_nodes(self):
        self.run("stop")


class SavedDeployment(SavedState, Deployment):
    def __init__(self, name, commit, create_state, shard_count=1, router_count=1, **settings):
        self.set_fixture(name, commit, create_state)
        super().__init__(shard_count, router_count, base_port=get_base_port(name), **settings)

    def run(self, action, *arguments, **options):
        return super().run(action, *arguments, binary=self.binary, **options)

    def start_nodes(self):
        for node in self.nodes.values():
            node.start()

    def stop_nodes(self):
        for node in self.nodes.values():
            node.stop(signal.SIGTERM)
