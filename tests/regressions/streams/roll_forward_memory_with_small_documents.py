"""K10: the peak memory of `roll-forward` for a backup of 7,000,000 documents of 35 bytes (245 MB).

Expected: "about 1 GiB"; this script accepts 1.5 GiB.
Got: about 3 GiB, because partitions are sized by bytes, and each document costs several hundred
bytes more.
--control: the same bytes in documents of 3,500 bytes.
"""

import os
import struct
import subprocess

from archive_support import Archiver, take_backup
from bson.raw_bson import RawBSONDocument
from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case

DOCUMENT_BYTES = 3500 if IS_CONTROL else 35
DOCUMENT_COUNT = 245_000_000 // DOCUMENT_BYTES
BATCH_COUNT = 10_000


def make_document(index):
    text = b"x" * (DOCUMENT_BYTES - 22) + b"\0"
    return RawBSONDocument(
        struct.pack("<ib4sib2si", DOCUMENT_BYTES, 0x10, b"_id", index, 0x02, b"v", len(text))
        + text
        + b"\0"
    )


def case():
    with Cluster(shard_count=1, router_count=1, log_window_bytes="64MiB") as cluster:
        collection = cluster.connect(retryWrites=False).test.items
        for first_index in range(0, DOCUMENT_COUNT, BATCH_COUNT):
            collection.insert_many(
                map(make_document, range(first_index, first_index + BATCH_COUNT))
            )
        with Archiver(cluster, BASE_PORT + 190) as archiver:
            archiver.wait_for_present()
            backup_directory = take_backup(cluster)
            archiver.wait_for_present()
        process = subprocess.Popen(
            [
                WAYBILL,
                "roll-forward",
                "--input",
                backup_directory,
                "--archive",
                archiver.archive_directory,
                "--output",
                os.path.join(cluster.root, "rolled"),
            ]
        )
        _, status, usage = os.wait4(process.pid, 0)
        assert status == 0
        print(f"peak resident memory: {usage.ru_maxrss // 1024} MiB")
        if usage.ru_maxrss > 1536 * 1024:
            return f"roll-forward used {usage.ru_maxrss // 1024} MiB"


run_case(case)
