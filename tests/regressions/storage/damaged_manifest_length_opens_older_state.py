"""One inverted byte in the MANIFEST of a stopped member must not pass for an interrupted append.

Steps: the high byte of the length of its last record is inverted. Its log is too short to repeat
that record's writes, except with `whole-log`.

Expected (R7, R8): the member reports the damage, keeps its files and is repaired. With `whole-log`,
it applies its log again, and needs no copy from a peer.
Got: it opens an older state without a report, and deletes its newest table file.
--control damages nothing.
"""

import struct
import sys
from pathlib import Path

from damage_support import load_documents
from harness import IS_CONTROL, Cluster, run_case, run_waybill

HEADER_BYTES = 7
HAS_WHOLE_LOG = "whole-log" in sys.argv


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


def trim_log(member):
    """The log may be trimmed through the store's last write-back, which its shutdown has made."""
    segments = sorted(Path(member["data_directory"]).glob("replication/log/*.segment"))
    for path in segments[:-1]:
        path.unlink()


def case():
    # The documents fit one memtable. After two write-backs, the last record could be that of a
    # compaction, whose inputs are gone.
    with Cluster(1, 1, cache_bytes="1GiB", shutdown_timeout_ms=10000) as cluster:
        members, _ = load_documents(cluster)
        if not HAS_WHOLE_LOG:
            trim_log(members[0])
        if not IS_CONTROL:
            invert_last_length(members[0])
        cluster.run("start")
        cluster.wait_for_members("shard0")
        run_waybill("compare-members", "--directory", cluster.directory)
        log = Path(members[0]["log_file"]).read_text()
        events = [event for event in ("store_not_opened", "rebuild_started") if event in log]
        expected_count = 0 if IS_CONTROL or HAS_WHOLE_LOG else 2
        return None if len(events) == expected_count else f"the member logged {events}"


run_case(case)
