"""R7, R9: each member of a shard has one inverted byte, each in another block. Every block has two
intact copies.

Expected: the members repair one another, or at least every document stays readable and a backup
succeeds.
Got: all three stay damaged. The document in the primary's damaged block, and scans, fail with code
96.
--control damages two members.
"""

import os
import time

from damage_support import DOCUMENT_COUNT, invert_label_byte, load_documents
from harness import IS_CONTROL, Cluster, run_case, run_waybill
from recovery_support import call_or_none

DAMAGED_KEYS = (400, 1000, 1600)
OBSERVATION_S = int(os.environ.get("OBSERVATION_S", "30"))


def case():
    with Cluster(
        1, 1, shutdown_timeout_ms=10000, scrub_interval_ms=1000, request_timeout_ms=4000
    ) as cluster:
        members, labels = load_documents(cluster)
        for member, key in zip(members[:2] if IS_CONTROL else members, DAMAGED_KEYS, strict=False):
            invert_label_byte(member, labels[key])
        cluster.run("start", check=False)
        time.sleep(3)
        deadline = time.monotonic() + OBSERVATION_S
        while cluster.run("status", check=False).returncode != 0 and time.monotonic() < deadline:
            time.sleep(1)

        failures = []
        if cluster.run("status", check=False).returncode != 0:
            print(
                [
                    (node["name"], node["state"])
                    for node in cluster.list_nodes()
                    if node["role"] == "shard"
                ]
            )
            failures.append(f"damage remains after {OBSERVATION_S} s")
        parcels = cluster.connect().test.parcels
        for key in DAMAGED_KEYS:
            if not call_or_none(
                f"document {key}", lambda: parcels.find_one({"_id": key})["label"] == labels[key]
            ):
                failures.append(f"document {key} is unreadable")
        if call_or_none("scan", lambda: len(list(parcels.find()))) != DOCUMENT_COUNT:
            failures.append("a scan fails")
        backup = run_waybill(
            "backup",
            "--directory",
            cluster.directory,
            "--output",
            f"{cluster.root}/backup",
            check=False,
        )
        if backup.returncode != 0:
            failures.append(f"a backup fails: {backup.stderr.strip()[-160:]}")
        return "; ".join(failures)


run_case(case)
