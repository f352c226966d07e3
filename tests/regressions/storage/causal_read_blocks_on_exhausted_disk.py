"""A shard whose ballast is used up answers no primary read of a causally consistent session (R11).

The members of shard0 share a tmpfs (private mount namespace; needs root) that another file fills.
Updates use up the ballast, until one cannot be logged. Then a client reads a document that no
update touched, in a session with the driver's default options.

Expected (storage.md, "Full disks": "Reads go on"): every read succeeds.
Got: each read that has afterClusterTime fails after its timeout.
--control starts the session with causal_consistency=False.
"""

import os
import subprocess
import sys
import threading
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import PyMongoError

if os.environ.get("IS_IN_MOUNT_NAMESPACE") != "1":
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        {**os.environ, "IS_IN_MOUNT_NAMESPACE": "1"},
    )

READ_TIMEOUT_MS = int(os.environ.get("READ_TIMEOUT_MS", "2000"))


def fill_disk(directory, is_stopped):
    with open(f"{directory}/filler", "wb", buffering=0) as filler:
        while not is_stopped.wait(0.02):
            try:
                while True:
                    filler.write(bytes(1 << 20))
            except OSError:
                pass


def is_update_refused(database):
    update = {"q": {"_id": "updated"}, "u": {"label": os.urandom(200_000)}}
    reply = database.command("update", "parcels", updates=[update], maxTimeMS=400, check=False)
    return reply.get("writeErrors", [reply])[0].get("code") == 14031


def check_reads(client):
    parcels, failures = client.test.parcels, []
    assert parcels.find_one({"_id": "unchanged"}, max_time_ms=READ_TIMEOUT_MS)
    print("a read without a session succeeds")
    with client.start_session(causal_consistency=not IS_CONTROL) as session:
        # Gives the session an operationTime.
        client.test.list_collection_names(session=session)
        for index in range(3):
            start_time = time.monotonic()
            try:
                outcome = parcels.find_one(
                    {"_id": "unchanged"}, session=session, max_time_ms=READ_TIMEOUT_MS or None
                )
            except PyMongoError as error:
                outcome = f"code {getattr(error, 'code', None)}: {str(error)[:130]}"
                failures.append(outcome)
            print(f"read {index} after {time.monotonic() - start_time:.2f} s: {outcome}")
    return f"{len(failures)} of 3 reads in a session failed: {failures[0]}" if failures else None


def check_exhausted_disk():
    deployment = Deployment(shard_count=1, balancer_enabled=False)
    directory = os.path.join(deployment.root, "disk")
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=384m", "tmpfs", directory], check=True)
    for member in deployment.sets["shard0"]:
        member.data_directory = os.path.join(directory, member.name)
    is_stopped = threading.Event()
    with deployment:
        try:
            client = deployment.connect(retryReads=False)
            client.test.parcels.insert_many(
                [{"_id": "unchanged"}, {"_id": "updated", "label": bytes(200_000)}]
            )
            threading.Thread(target=fill_disk, args=(directory, is_stopped), daemon=True).start()
            wait_until(lambda: any(is_update_refused(client.test) for _ in range(20)), "code 14031")
            return check_reads(client)
        finally:
            is_stopped.set()
            subprocess.run(["umount", "--lazy", directory], check=False)


run_case(check_exhausted_disk)
