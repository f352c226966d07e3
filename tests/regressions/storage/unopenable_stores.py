"""A member whose MANIFEST or newest table file is damaged cannot open its store.

Usage: unopenable_stores.py manifest|table MEMBER_COUNT

Steps: the cluster stops, that file is overwritten on MEMBER_COUNT members, and the cluster starts.

Expected (R7, R8): while one member is intact, the others copy its store without an operator, and
no document is lost. Otherwise the status names the procedure, and no member changes its data files.
Got: with three damaged members, the status said only that the shard had no primary.
--control damages nothing.
"""

import sys
from pathlib import Path

from damage_support import list_data_files, load_documents
from harness import IS_CONTROL, Cluster, run_case, run_waybill, wait_until

FILE_PATTERN = {"manifest": "MANIFEST-*", "table": "*.sst"}[sys.argv[1]]
DAMAGED_COUNT = 0 if IS_CONTROL else int(sys.argv[2])


def overwrite_file(member):
    path = max(Path(member["data_directory"]).glob(f"store/engine-*/{FILE_PATTERN}"))
    path.write_bytes(b"\xa5" * path.stat().st_size)


def read_data_files(members):
    return {path: Path(path).read_bytes() for member in members for path in list_data_files(member)}


def check_repair(cluster, members, labels):
    cluster.wait_for_members("shard0")
    run_waybill("compare-members", "--directory", cluster.directory)
    for member in members[:DAMAGED_COUNT]:
        if "store_not_opened" not in Path(member["log_file"]).read_text():
            raise RuntimeError(f"the store of {member['name']} opened")
    found = [document["label"] for document in cluster.connect().test.parcels.find().sort("_id")]
    return None if found == labels else f"{len(found)} documents differ from the {len(labels)}"


def check_report(cluster, members, expected_files):
    def get_full_report():
        report = cluster.run("status", check=False).stderr
        return report.count("has damaged data") == len(members) and report

    report = wait_until(get_full_report, "every member to report its damage")
    if "'Damage on every member' in operations.md" not in report:
        return f"the status names no procedure:\n{report}"
    return None if read_data_files(members) == expected_files else "a member changed its files"


def case():
    with Cluster(1, 1, cache_bytes="1GiB", shutdown_timeout_ms=10000) as cluster:
        members, labels = load_documents(cluster)
        for member in members[:DAMAGED_COUNT]:
            overwrite_file(member)
        expected_files = read_data_files(members)
        if DAMAGED_COUNT < len(members):
            cluster.run("start")
            return check_repair(cluster, members, labels)
        for node in cluster.list_nodes():
            cluster.run("start-node", node["name"], check=False)
        return check_report(cluster, members, expected_files)


run_case(case)
