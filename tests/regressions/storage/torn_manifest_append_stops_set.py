"""A power loss that tears an append to RocksDB's MANIFEST on all three members stops the set for
good, although no synced byte is lost (R2).

The script stops the members, which flushes them, and appends to each MANIFEST a copy of its longest
record whose second half is zeros, as after a write of which only the first sector reached the disk.
`--control` appends only the first half, so the file ends within the record.
"""

import glob
import os
import signal

from deployment import Deployment
from harness import IS_CONTROL, run_case

HEADER_BYTES = 7


def append_torn_record(member):
    (current_path,) = glob.glob(f"{member.data_directory}/store/engine-*/CURRENT")
    with open(current_path) as current:
        manifest_path = os.path.join(os.path.dirname(current_path), current.read().strip())
    with open(manifest_path, "r+b") as manifest:
        # The file is smaller than one block, so it has no padding.
        remaining, records = manifest.read(), []
        while remaining:
            size = HEADER_BYTES + int.from_bytes(remaining[4:6], "little")
            records.append(remaining[:size])
            remaining = remaining[size:]
        record = max(records, key=len)
        prefix = record[: len(record) // 2]
        if not record[len(prefix) :].strip(b"\0"):
            raise RuntimeError(f"the second half of record={record.hex()} is zeros already")
        manifest.write(prefix if IS_CONTROL else prefix.ljust(len(record), b"\0"))


def check_power_loss():
    with Deployment(shard_count=1) as deployment:
        client = deployment.connect(retryReads=False)
        client.tracking.parcels.insert_one({"_id": 1})
        members = deployment.sets["shard0"]
        for member in members:
            member.stop(signal.SIGTERM)
        for member in members:
            member.remove_marker()
            append_torn_record(member)
            member.start()
        reply = client.tracking.command("find", "parcels", maxTimeMS=20_000, check=False)
        if reply["ok"] and reply["cursor"]["firstBatch"]:
            return None
        events = [line for line in members[0].read_log().splitlines() if '"error"' in line]
        return f"{reply.get('errmsg', 'the document is missing')}\n" + "\n".join(events[:2])


run_case(check_power_loss)
