"""K12: `roll-forward` takes several GiB of memory instead of "about 1 GiB", in proportion to the
archived changes. This script accepts 1.5 GiB.

Trigger: one incompressible document of 15 MB precedes a load of small documents. estimate_archive
decodes that frame, which exhausts its sampling budget for the next 170 MB of compressed frames, and
applies the frame's ratio to them. All changes then go to one partition. `--control` omits that
document.
"""

import os
import struct
import subprocess

from archive_support import Archiver, take_backup
from bson.raw_bson import RawBSONDocument
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case

DOCUMENT_COUNT, BATCH_COUNT = 6_000_000, 10_000
MAX_MEMORY_MIB = 1536


def make_document(index):
    return RawBSONDocument(struct.pack("<ib4sib", 14, 0x10, b"_id", index, 0))


def check_memory():
    with (
        Deployment(shard_count=1, log_window_bytes="512MiB") as deployment,
        Archiver(deployment, BASE_PORT + 99) as archiver,
    ):
        database = deployment.connect(retryWrites=False).shop
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        if not IS_CONTROL:
            database.attachments.insert_one({"content": os.urandom(15_000_000)})
        archiver.wait_for_present()
        for first_index in range(0, DOCUMENT_COUNT, BATCH_COUNT):
            database.items.insert_many(
                map(make_document, range(first_index, first_index + BATCH_COUNT))
            )
        archiver.wait_for_present()
        command = [WAYBILL, "roll-forward", "--input", backup_directory]
        command += ["--archive", archiver.archive_directory]
        command += ["--output", os.path.join(deployment.root, "rolled")]
        _, status, usage = os.wait4(subprocess.Popen(command).pid, 0)
        assert status == 0, status
        memory_mib = usage.ru_maxrss // 1024
        print(f"peak resident memory: {memory_mib} MiB")
        return f"roll-forward used {memory_mib} MiB" if memory_mib > MAX_MEMORY_MIB else None


run_case(check_memory)
