"""K11: one bit is inverted in the size field of a frame in the middle of a shard's newest archive
file.

Expected: `roll-forward` fails and names the file, as it does for a bit in the frame's body.
Got: it exits with 0, reports the damage as the archive's end, and omits every later change.
--control: the bit is in the frame's body.
"""

import glob
import os
import struct

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from harness import BASE_PORT, IS_CONTROL, Cluster, run_case

HEADER_BYTES = 16


def case():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Archiver(cluster, BASE_PORT + 190) as archiver,
    ):
        collection = cluster.connect().test.items
        archiver.wait_for_present()
        backup_directory = take_backup(cluster)
        collection.insert_many({"_id": index} for index in range(100))
        archiver.wait_for_present()
        path = max(glob.glob(os.path.join(archiver.archive_directory, "shard0-*", "*.changes")))
        size_before_second_batch = os.path.getsize(path)
        collection.insert_many({"_id": index} for index in range(100, 200))
        for _ in range(3):
            archiver.wait_for_present()
        archiver.stop()
        with open(path, "r+b") as file:
            content, offset = bytearray(file.read()), 0
            while (
                next_offset := offset
                + HEADER_BYTES
                + struct.unpack_from("<I", content, offset + 4)[0]
            ) < size_before_second_batch:
                offset = next_offset
            content[offset + (HEADER_BYTES + 2 if IS_CONTROL else 6)] ^= 1
            file.seek(0)
            file.write(content)
        output_directory = os.path.join(cluster.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        print(result.stdout, result.stderr)
        document_count = len(read_backup_documents(output_directory))
        if result.returncode == 0 and document_count != 200:
            return (
                f"roll-forward of a damaged file exited with 0, and holds {document_count} of 200 "
                "documents"
            )


run_case(case)
