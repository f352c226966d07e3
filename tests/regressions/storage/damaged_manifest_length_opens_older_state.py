"""One inverted byte in the MANIFEST of a stopped member must not pass for an interrupted append.

Steps: the high byte of the length of its last record is inverted.

Expected (R7, R8): the member reports the damage, keeps its files and is repaired.
Got: it opens an older state without a report, and deletes its newest table file.
--control damages nothing.
"""

import struct
from pathlib import Path

from damage_support import load_documents
from harness import IS_CONTROL, Cluster, run_case, run_waybill

HEADER_BYTES = 7


def invert_last_length(member):
    engine = Path(member["data_directory"]) / "store" / "engine-1"
    path = engine / (engine / "CURRENT").read_text().strip()
    content = bytearray(path.read_bytes())
    offset = last_offset = 0
    while offset < len(content):
        last_offset = offset
        offset += HEADER_BYTES + struct.unpack_from("<H", content, offset + 4)[0]
    content[last_offset + 5] ^= 0xFF
    path.write_bytes(content)


def case():
    with Cluster(1, 1, cache_bytes="64MiB", shutdown_timeout_ms=10000) as cluster:
        members, _ = load_documents(cluster)
        if not IS_CONTROL:
            invert_last_length(members[0])
        cluster.run("start")
        cluster.wait_for_members("shard0")
        run_waybill("compare-members", "--directory", cluster.directory)
        is_reported = "store_not_opened" in Path(members[0]["log_file"]).read_text()
        return None if is_reported != IS_CONTROL else f"store_not_opened is logged: {is_reported}"


run_case(case)
