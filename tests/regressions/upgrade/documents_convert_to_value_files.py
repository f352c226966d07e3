"""A store of the previous release converts to value files, but only after finalize-upgrade.

Expected: until then no member has a value file, and the previous release reads what this one wrote.
Afterwards the documents leave the table files while they are updated and a member is killed.
"""

import os
import random
import re
import signal
import urllib.request
from pathlib import Path

from deployment import Deployment
from harness import WAYBILL, run_case, run_waybill, wait_until

PREVIOUS_BINARY = os.environ["WAYBILL_PREVIOUS"]
DOCUMENT_COUNT = 10_000
# The last is stored in chunks.
LABEL_SIZES = [100, 3000, 3000, 3000, 1_200_000]


def measure_files(member, suffix):
    byte_count = 0
    for path in Path(member.data_directory).glob(f"store/engine-*/*.{suffix}"):
        try:
            byte_count += path.stat().st_size
        except FileNotFoundError:
            pass
    return byte_count


def is_converted(member):
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{member.port + 100}/metrics") as response:
            metrics = response.read().decode()
    except OSError:
        return False
    is_finished = re.search(r"^waybill_storage_converting(\{.*\})? 0$", metrics, re.MULTILINE)
    return is_finished and measure_files(member, "values") > 0


def restart_nodes(deployment, binary):
    deployment.binary = binary
    for node in deployment.nodes.values():
        node.stop(signal.SIGTERM)
        node.start()
    for name in deployment.sets:
        deployment.wait_for_members(name)


def replace_labels(parcels, labels, count):
    for key in random.sample(range(DOCUMENT_COUNT), count):
        labels[key] = os.urandom(random.choice(LABEL_SIZES[:-1]))
        parcels.replace_one({"_id": key}, {"label": labels[key]})


def assert_labels(parcels, labels):
    assert {parcel["_id"]: parcel["label"] for parcel in parcels.find()} == labels


def case():
    settings = {"balancer_enabled": False, "shutdown_timeout_ms": 10_000, "cache_bytes": "16MiB"}
    with Deployment(1, 1, binary=PREVIOUS_BINARY, **settings) as deployment:
        parcels = deployment.connect().app.parcels
        labels = {key: os.urandom(LABEL_SIZES[key % 4]) for key in range(DOCUMENT_COUNT)}
        labels[-1] = os.urandom(LABEL_SIZES[-1])
        parcels.insert_many({"_id": key, "label": label} for key, label in labels.items())
        members = deployment.sets["shard0"]
        for binary in (WAYBILL, PREVIOUS_BINARY, WAYBILL):
            restart_nodes(deployment, binary)
            parcels = deployment.connect().app.parcels
            assert_labels(parcels, labels)
            replace_labels(parcels, labels, 100)
        if any(measure_files(member, "values") for member in members):
            return "a member has value files before finalize-upgrade"

        deployment.run("finalize-upgrade")
        wait_until(lambda: measure_files(members[0], "values"), "the first value file")
        members[0].stop()
        members[0].start()

        def update_until_converted():
            replace_labels(parcels, labels, 20)
            return all(map(is_converted, members))

        wait_until(update_until_converted, "every member to convert its store", 120)
        label_bytes = sum(map(len, labels.values()))
        wait_until(
            lambda: all(measure_files(member, "sst") < label_bytes / 10 for member in members),
            "the table files to shrink",
        )
        restart_nodes(deployment, WAYBILL)
        assert_labels(deployment.connect().app.parcels, labels)
        run_waybill("compare-members", *deployment.target_arguments)
        return None


run_case(case)
