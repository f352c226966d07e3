"""A set must serve after a power loss has torn an append to every member's MANIFEST.

Usage: torn_manifest_forms_stop_set.py stale-bytes|obsolete-file|two-records [--control]

The script stops the members and constructs the files that a power loss could leave:
stale-bytes: the second half of the appended record holds other bytes than zeros.
obsolete-file: the second half is zeros, and an ingested table file is not listed.
two-records: a finished compaction output is not listed, and two appended records are torn.
Expected: the set serves, because no synced byte is lost.
--control appends one record whose second half is zeros, and adds the compaction output.
"""

import glob
import os
import signal
import sys

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until

HEADER_BYTES, DOCUMENT_COUNT = 7, 4000
FORM = "control" if IS_CONTROL else sys.argv[1]


def read_table_file(member, is_ingested):
    for path in glob.glob(f"{member.data_directory}/store/engine-*/*.sst"):
        try:
            with open(path, "rb") as file:
                content = file.read()
        except FileNotFoundError:
            continue
        # The property names are prefix-compressed.
        if (
            content.endswith(bytes.fromhex("f7cff485b741e288"))
            and (b"xternal_sst_file" in content) == is_ingested
        ):
            return content
    return None


def tear_manifest(member, unlisted_content):
    (current_path,) = glob.glob(f"{member.data_directory}/store/engine-*/CURRENT")
    directory = os.path.dirname(current_path)
    if FORM != "stale-bytes":
        with open(f"{directory}/099999.sst", "wb") as file:
            file.write(unlisted_content)
    with (
        open(current_path) as current,
        open(os.path.join(directory, current.read().strip()), "r+b") as manifest,
    ):
        remaining, records = manifest.read(), []
        assert len(remaining) < 30_000, (
            f"the MANIFEST has {len(remaining)} bytes; expected less than one block"
        )
        while remaining:
            size = HEADER_BYTES + int.from_bytes(remaining[4:6], "little")
            records.append(remaining[:size])
            remaining = remaining[size:]
        record = max(records, key=len)
        size = len(record) * (2 if FORM == "two-records" else 1)
        manifest.write(
            record[: len(record) // 2].ljust(size, b"x" if FORM == "stale-bytes" else b"\0")
        )


def check_power_loss():
    with Deployment(1, 1, cache_bytes="2MiB", max_replay_bytes="1MiB") as deployment:
        client, members = deployment.connect(retryReads=False), deployment.sets["shard0"]
        parcels = client.tracking.parcels
        parcels.insert_many({"_id": key, "padding": "x" * 500} for key in range(DOCUMENT_COUNT))

        # A compaction can consume every ingested file, so the last one that was seen is kept.
        table_contents = {}

        def save_table_files():
            for member in members:
                if content := read_table_file(member, FORM == "obsolete-file"):
                    table_contents[member.name] = content
            return len(table_contents) == len(members)

        def has_compacted():
            parcels.update_many({}, {"$set": {"padding": os.urandom(500)}})
            return save_table_files() and all(read_table_file(member, False) for member in members)

        wait_until(has_compacted, "a compaction on every member")
        parcels.update_one({"_id": 0}, {"$set": {"is_delivered": True}})
        for member in members:
            member.stop(signal.SIGTERM)
        save_table_files()
        for member in members:
            member.remove_marker()
            tear_manifest(member, table_contents[member.name])
            member.start()
        reply = client.tracking.command("count", "parcels", maxTimeMS=15_000, check=False)
        if reply.get("n") == DOCUMENT_COUNT:
            return None
        events = [line[:260] for line in members[0].read_log().splitlines() if '"error"' in line]
        return f"{reply.get('errmsg', reply)}\n" + "\n".join(events[:1])


run_case(check_power_loss)
