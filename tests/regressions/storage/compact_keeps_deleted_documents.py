"""D11: `store/compact` copies deleted documents into the new files, and frees nothing.

Trigger: `deleteMany` removes a fifth of the documents, and the operator then creates
`store/compact` on a quiet shard. The deletes are still in the memtable, which the request does not
write back.
The control restarts the cluster before it creates the file, which writes them back.
"""

import os
import time

from damage_support import list_data_files, load_documents
from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT, LABEL_BYTES, TIMEOUT_S = 2000, 20_000, 90


def count_stored_labels(member, labels):
    """Returns the number of `labels` in the member's data files, and the size of those."""
    while True:
        try:
            contents = [open(path, "rb").read() for path in list_data_files(member)]
            break
        except FileNotFoundError:
            continue
    stored = b"".join(contents)
    return sum(label[10_000:10_016] in stored for label in labels), len(stored)


def case():
    with Cluster(1, 1) as cluster:
        _, labels = load_documents(cluster, DOCUMENT_COUNT, LABEL_BYTES)
        cluster.run("start")
        result = cluster.connect().test.parcels.delete_many({"_id": {"$mod": [5, 0]}})
        deleted_labels = labels[::5]
        assert result.deleted_count == len(deleted_labels)
        time.sleep(2)
        if IS_CONTROL:
            cluster.run("stop")
            cluster.run("start")
        member = cluster.wait_for_members("shard0")[0]
        old_paths = {path for path in list_data_files(member) if path.endswith(".values")}
        old_bytes = count_stored_labels(member, [])[1]
        open(os.path.join(member["data_directory"], "store", "compact"), "w").close()
        deadline = time.monotonic() + TIMEOUT_S
        while time.monotonic() < deadline:
            time.sleep(5)
            label_count, byte_count = count_stored_labels(member, deleted_labels)
            # A compression dictionary may keep parts of a few.
            if label_count <= 16:
                return None
        if old_paths & set(list_data_files(member)):
            raise RuntimeError(f"the member has not rewritten its files in {TIMEOUT_S} s")
        return (
            f"the rewritten files hold {label_count} of {len(deleted_labels)} deleted documents, "
            f"and have {byte_count} bytes; before the delete they had {old_bytes}"
        )


run_case(case)
