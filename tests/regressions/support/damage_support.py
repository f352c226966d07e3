"""Helpers for the scripts that corrupt table files."""

import glob
import os

DOCUMENT_COUNT = 2000


def load_documents(cluster, document_count=DOCUMENT_COUNT, label_bytes=2000):
    """Stores the documents in table files and stops the cluster. Returns the members and each
    document's random label.
    """
    labels = [os.urandom(label_bytes) for _ in range(document_count)]
    cluster.connect().test.parcels.insert_many(
        {"_id": key, "label": label} for key, label in enumerate(labels)
    )
    members = cluster.wait_for_members("shard0")
    while len({member["applied_index"] for member in members}) > 1:
        members = cluster.wait_for_members("shard0")
    cluster.run("stop")
    return sorted(members, key=lambda member: member["name"]), labels


def invert_label_byte(member, label):
    pattern, file_count = label[1000:1016], 0
    for path in glob.glob(
        os.path.join(member["data_directory"], "store", "**", "*.sst"), recursive=True
    ):
        with open(path, "r+b") as file:
            if (offset := file.read().find(pattern)) >= 0:
                file.seek(offset)
                file.write(bytes([pattern[0] ^ 0xFF]))
                file.flush()
                os.fsync(file.fileno())
                file_count += 1
    if file_count == 0:
        raise RuntimeError(f"no table file of {member['name']} holds the label")
