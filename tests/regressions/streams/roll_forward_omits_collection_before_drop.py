"""A backup starts while a drop waits for a shard. It is then rolled forward to just before the time
of the drop's change event, which roll-forward lists too.

Expected: the result holds the collection, or the roll-forward fails. Any later time succeeds.
Got: it succeeds without the collection.
With `rename`, a renameCollection with dropTarget drops it.
With `previous-backup`, the cluster and the backup are of release 0.2.0, which lists no such drop.
--control takes the backup before the drop.
"""

import os
import subprocess
import sys
import threading
from functools import partial

from archive_support import read_backup_documents
from config_partition import cut_config_from_shard, heal_partition
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, run_waybill, wait_until
from partitioned_router import enter_network_namespace

PARTITION_S = 4
BINARY = os.environ["WAYBILL_PREVIOUS"] if "previous-backup" in sys.argv else WAYBILL


def roll_back_drop(deployment, archive_directory):
    client = deployment.connect()
    parcels = client.ravelo.parcels
    client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
    parcels.insert_many([{"_id": key} for key in range(30)])
    client.ravelo.staging.insert_one({"_id": "staged"})
    wait_until(lambda: len(os.listdir(archive_directory)) >= len(deployment.sets), "the archive")
    backup_directory, output_directory = f"{deployment.root}/backup", f"{deployment.root}/output"
    backup_command = ["backup", *deployment.target_arguments, "--output", backup_directory]
    if IS_CONTROL:
        run_waybill(*backup_command, binary=BINARY)
    stream = parcels.watch()
    cut_config_from_shard(deployment, "shard2")
    threading.Timer(PARTITION_S, heal_partition).start()
    replace = partial(client.ravelo.staging.rename, parcels.name, dropTarget=True)
    drop_thread = threading.Thread(target=replace if "rename" in sys.argv else parcels.drop)
    drop_thread.start()
    drop_thread.join(1)
    if not IS_CONTROL:
        run_waybill(*backup_command, binary=BINARY)
    drop_time = stream.next()["clusterTime"]
    command = ["roll-forward", "--input", backup_directory, "--archive", archive_directory]

    def has_archive_passed_drop():
        listing = run_waybill(*command, check=False).stdout
        end_seconds = listing.rpartition("(")[2].partition(":")[0]
        return "ends at" in listing and int(end_seconds) > drop_time.time

    wait_until(has_archive_passed_drop, "the archive to pass the drop")
    after = f"{drop_time.time}:{drop_time.inc + 1}"
    later = run_waybill(
        *command, "--before", after, "--output", f"{output_directory}2", check=False
    )
    if later.returncode != 0:
        return f"a time after the drop is refused: {later.stderr}"
    before = f"{drop_time.time}:{drop_time.inc}"
    result = run_waybill(*command, "--before", before, "--output", output_directory, check=False)
    print(result.stdout, result.stderr)
    if "whose drop began before it" in result.stderr and not IS_CONTROL:
        return None
    if result.returncode != 0:
        raise RuntimeError(f"roll-forward exited with code {result.returncode}")
    document_count = len(read_backup_documents(output_directory))
    return None if document_count == 31 else f"{document_count} of 31 documents precede {before}"


def check_roll_forward():
    with Deployment(
        shard_count=3, uses_groups=True, binary=BINARY, balancer_enabled=False
    ) as deployment:
        archive_directory = f"{deployment.root}/archive"
        os.mkdir(archive_directory)
        command = [BINARY, "archive", *deployment.target_arguments, "--output", archive_directory]
        archiver = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        try:
            return roll_back_drop(deployment, archive_directory)
        finally:
            archiver.kill()


enter_network_namespace()
run_case(check_roll_forward)
