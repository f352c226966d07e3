"""A backup command that is started twice damages the backup that the first run reported as
verified.

Steps: start `waybill backup --output D`, and the same command 1.5 s later, as a doubled scheduled
job does. D is still empty then, because the first run waits about 2 s for its cut. Documents are
deleted between the two cuts.

Expected: the second run refuses D, and a run that exits with 0 leaves a backup that verifies.
Got: the first run exits with 0. The second overwrites its files in place and fails. D has a
manifest, but `restore --verify-only` reports damage.

--control starts the second run after the first has ended.
"""

import os
import subprocess
import time

from harness import IS_CONTROL, WAYBILL, Cluster, run_case, run_waybill


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        items = cluster.connect().app.items
        items.insert_many([{"_id": index} for index in range(1000)])
        for attempt in range(3):
            output_directory = os.path.join(cluster.root, f"backup-{attempt}")
            command = [
                WAYBILL,
                "backup",
                "--directory",
                cluster.directory,
                "--output",
                output_directory,
            ]
            first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(1.5)
            if IS_CONTROL:
                first.wait(60)
            second = subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            )
            first.wait(60)
            items.delete_one({"_id": attempt})
            second_error = second.communicate(timeout=60)[1].strip().rpartition("\n")[2]
            verification = run_waybill(
                "restore", "--input", output_directory, "--verify-only", check=False
            )
            print(f"first={first.returncode} second={second.returncode} ({second_error})")
            if 0 in (first.returncode, second.returncode) and verification.returncode != 0:
                return f"a backup that exited with 0 does not verify: {verification.stderr.strip()}"


run_case(case)
