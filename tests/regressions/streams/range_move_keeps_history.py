"""A range move of three times log_window_bytes must not displace the changes before it.

A stream's consumer and the archiver both miss one write and the move. Expected: the stream resumes,
also after every member of the recipient has restarted, and the archive has no gap.
--control omits the move.
"""

import os

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case
from pymongo.errors import OperationFailure

WINDOW_BYTES = 8 << 20


def check_history():
    with (
        Deployment(2, 1, log_window_bytes=WINDOW_BYTES, balancer_enabled=False) as deployment,
        Archiver(deployment, BASE_PORT + 99) as archiver,
    ):
        client = deployment.connect()
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("shardCollection", "app.history", key={"_id": 1})
        document_count = 3 * WINDOW_BYTES // 2000
        client.app.history.insert_many(
            {"_id": key, "padding": os.urandom(2000)} for key in range(document_count)
        )
        with client.app.parcels.watch() as stream:
            client.app.parcels.insert_one({"_id": "first"})
            token = stream.next()["_id"]
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        archiver.wait_for_present()
        archiver.stop()
        client.app.parcels.insert_one({"_id": "missed"})
        if not IS_CONTROL:
            client.admin.command("moveChunk", "app.history", find={"_id": 0}, to="shard1")
        for member in deployment.sets["shard1"]:
            member.stop()
            member.start()
            deployment.wait_for_members("shard1")
        try:
            with client.app.parcels.watch(resume_after=token) as stream:
                assert stream.next()["documentKey"] == {"_id": "missed"}
        except OperationFailure as error:
            return f"the stream fails with code {error.code}"
        archiver.start()
        archiver.wait_for_present()
        output_directory = os.path.join(deployment.root, "rolled")
        result = roll_forward(backup_directory, archiver.archive_directory, output_directory)
        if result.returncode != 0:
            return result.stderr
        assert len(list(read_backup_documents(output_directory))) == document_count + 2
    return None


run_case(check_history)
