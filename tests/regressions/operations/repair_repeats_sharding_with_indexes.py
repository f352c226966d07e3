"""A shard never ends the repair of a lost shardCollection, and then serves no collection (V2).

Usage: repair_repeats_sharding_with_indexes.py [full-disk] [--control]

A follower is down during shardCollection of a collection that has a unique index and another one.
The other two members then lose their disks, and all three start.
full-disk: no unique index, but the survivor's disk is below its reserve until the repair has failed
(a tmpfs in a private mount namespace; needs root). A backup meanwhile must not omit documents.

Expected: the shard serves, and its indexes have every document.
--control stops the follower after shardCollection.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

from archive_support import read_backup_documents
from deployment import Deployment
from harness import IS_CONTROL, run_case, run_waybill, wait_until
from pymongo.errors import DuplicateKeyError
from recovery_support import lose_majority, wait_for_replication, wait_until_serving

IS_DISK_FULL = "full-disk" in sys.argv
if IS_DISK_FULL and os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

DOCUMENT_COUNT = 100


def repair_on_full_disk(deployment, survivor, cleanup):
    """Frees the space after a failed repair. Returns the number of documents in a backup that
    starts before that, or None if the backup fails because of the repair.
    """
    disk_directory = tempfile.mkdtemp(dir=deployment.root)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", disk_directory], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", disk_directory], check=False)
    survivor.data_directory = shutil.move(survivor.data_directory, disk_directory)
    with tempfile.TemporaryFile(dir=disk_directory) as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk_directory).free - 32 * 2**20)
        lose_majority(deployment, survivor)
        wait_until(lambda: "app.parcels: the disk" in survivor.read_log(), "the repair to fail")
        directory = os.path.join(deployment.root, "backup")
        backup = cleanup.enter_context(ThreadPoolExecutor()).submit(
            run_waybill, "backup", *deployment.target_arguments, "--output", directory, check=False
        )
        wait([backup], timeout=2)
    result = backup.result()
    if result.returncode == 0:
        return len(read_backup_documents(directory))
    assert "awaits its repair" in result.stderr, result.stderr
    return None


def case():
    with Deployment(1, 1) as deployment, ExitStack() as cleanup:
        client = deployment.connect(retryReads=False)
        parcels = client.app.parcels
        index_names = [parcels.create_index("tags")]
        if not IS_DISK_FULL:
            index_names.append(parcels.create_index(["hub", "code"], unique=True))
        parcels.insert_many(
            {"_id": key, "hub": key, "code": 0, "tags": [0, 1]} for key in range(DOCUMENT_COUNT)
        )
        primary, _, survivor = deployment.wait_for_members("shard0")
        if IS_CONTROL:
            client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        wait_for_replication(deployment, primary, survivor)
        survivor.stop()
        client.admin.command("shardCollection", "app.parcels", key={"hub": 1})
        if IS_DISK_FULL and not IS_CONTROL:
            count = repair_on_full_disk(deployment, survivor, cleanup)
            if count not in (None, DOCUMENT_COUNT):
                return f"the backup has {count} of {DOCUMENT_COUNT} documents"
        else:
            lose_majority(deployment, survivor)
        deployment.wait_for_members("shard0")
        if not wait_until_serving(parcels):
            return "the repair has not ended"
        for name in index_names:
            if (count := len(list(parcels.find(hint=name)))) != DOCUMENT_COUNT:
                return f"index {name} has {count} of {DOCUMENT_COUNT} documents"
        if IS_DISK_FULL:
            return None
        try:
            parcels.insert_one({"_id": DOCUMENT_COUNT, "hub": 0, "code": 0})
        except DuplicateKeyError:
            return None
        return "the unique index accepted a duplicate"


run_case(case)
