"""roll-forward seals a damaged document into a backup with valid checksums.

Above 256 MiB, every document passes through partition<N>.tmp in the output directory, which has no
checksum. One read of that file returns one inverted bit. With --end-of-file, it returns no bytes
instead, as after a truncation.

Expected (K3, K10): exactly the cluster's documents, or a failure.
Got: exit status 0, `restore --verify-only` passes, and one document differs (--end-of-file: most
documents are missing).
--control omits the fault.
"""

import hashlib
import os
import sys

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case, run_waybill
from single_fault import END, FLIP, SingleFault

DOCUMENT_COUNT = 700


def case():
    with Cluster(1, 1, log_window_bytes="16MiB") as cluster:
        parcels = cluster.connect().test.parcels
        expected = {}
        for key in range(DOCUMENT_COUNT):
            label = os.urandom(1000) * 400
            parcels.insert_one({"_id": key, "label": label})
            expected[key] = hashlib.sha256(label).digest()
        with Archiver(cluster, BASE_PORT + 100) as archiver:
            archiver.wait_for_present()
            backup = take_backup(cluster)
            archiver.wait_for_present()
        output = os.path.join(cluster.root, "output")
        fault = SingleFault(cluster.root)
        if not IS_CONTROL:
            fault.arm(
                output,
                END if "--end-of-file" in sys.argv else FLIP,
                "read",
                ".tmp",
                seed=123_456_789 << 16,
            )
        result = roll_forward(backup, archiver.archive_directory, output)
        print("fault:", (fault.disarm() or "none").partition(" @")[0])
        assert fault.has_fired() or IS_CONTROL, "roll-forward has read no temporary file"
        if result.returncode != 0:
            assert fault.has_fired(), result.stderr
            return None
        if run_waybill("restore", "--input", output, "--verify-only", check=False).returncode != 0:
            return None
        found = {
            document["_id"]: hashlib.sha256(document["label"]).digest()
            for document in read_backup_documents(output)
        }
        if found != expected:
            wrong_count = sum(digest != expected.get(key) for key, digest in found.items())
            return (
                "roll-forward and restore --verify-only exited with 0; the result has "
                f"{len(found)} of {DOCUMENT_COUNT} "
                f"documents, and {wrong_count} of them differ"
            )


run_case(case)
