"""The documented credential rotation cuts a running archiver off for good, and it neither exits nor
reloads.

Steps: follow security.md's three steps, and restart the nodes in turn after each, while `waybill
archive` runs. Write more than log_window_bytes. Then restart the archiver.

Expected (A7): the archive continues. An archiver that exits, so that its supervisor restarts it, is
accepted.
Got: from step 2 on the archive stands still; after the late restart it has a permanent gap.

--control also restarts the archiver after each step, which the manual does not mention.
"""

import os
import re
import shutil
import ssl
import subprocess
import time
import urllib.request

from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case, run_waybill, wait_until
from secure_cluster import SecureCluster

METRICS_PORT = BASE_PORT + 150


def read_text(*parts):
    with open(os.path.join(*parts)) as file:
        return file.read()


def case():
    with SecureCluster(shard_count=1, router_count=1, log_window_bytes="16MiB") as cluster:
        new_directory, log_path = (
            os.path.join(cluster.root, "new"),
            os.path.join(cluster.root, "archiver.log"),
        )
        run_waybill("generate-credentials", "--directory", new_directory, "--host", "localhost")
        authorities = read_text(cluster.credentials, "authority.pem") + read_text(
            new_directory, "authority.pem"
        )
        tokens = [
            read_text(directory, "monitoring-token").strip()
            for directory in (cluster.credentials, new_directory)
        ]
        archiver = None

        def restart_archiver():
            nonlocal archiver
            if archiver:
                archiver.kill()
                archiver.wait()
            with open(log_path, "a") as log:
                archiver = subprocess.Popen(
                    [
                        WAYBILL,
                        "archive",
                        "--directory",
                        cluster.directory,
                        "--output",
                        os.path.join(cluster.root, "archive"),
                        "--metrics-address",
                        f"127.0.0.1:{METRICS_PORT}",
                    ],
                    stderr=log,
                )

        def get_archive_time():
            if archiver.poll() is not None:
                restart_archiver()
            for token in tokens:
                request = urllib.request.Request(
                    f"https://127.0.0.1:{METRICS_PORT}/metrics",
                    headers={"Authorization": f"Bearer {token}"},
                )
                try:
                    text = (
                        urllib.request.urlopen(
                            request,
                            timeout=5,
                            context=ssl.create_default_context(cadata=authorities),
                        )
                        .read()
                        .decode()
                    )
                except OSError:
                    continue
                return min(
                    map(
                        float,
                        re.findall(
                            r"^waybill_archive_complete_timestamp_seconds{.*} (\S+)$", text, re.M
                        ),
                    ),
                    default=0,
                )
            return 0

        def is_archive_current():
            start_time = time.time()
            try:
                return wait_until(
                    lambda: get_archive_time() > start_time, "the archive to advance", 15
                )
            except TimeoutError:
                return False

        try:
            restart_archiver()
            assert is_archive_current()
            for step, names in enumerate(
                (
                    [],
                    ["node.pem", "node-key.pem", "root-user", "monitoring-token", "root-password"],
                    ["authority.pem"],
                ),
                1,
            ):
                if step == 1:
                    with open(os.path.join(cluster.credentials, "authority.pem"), "w") as file:
                        file.write(authorities)
                for name in names:
                    shutil.copy(os.path.join(new_directory, name), cluster.credentials)
                cluster.run("restart")
                if IS_CONTROL:
                    restart_archiver()
            if is_archive_current():
                return None
            print(read_text(log_path)[-400:])
            items = cluster.log_in_as_root().app.items
            for _ in range(100):
                items.insert_one({"payload": os.urandom(1_000_000)})
            time.sleep(5)
            restart_archiver()
            is_archive_current()
            return (
                "the archiver runs, but archives nothing after the rotation; after its restart "
                f"has_gap={'archive_gap' in read_text(log_path)}"
            )
        finally:
            archiver.kill()
            archiver.wait()


run_case(case)
