"""K10: a roll-forward to just before a mistaken renameCollection with dropTarget, by the
clusterTime of its first change event as backup.md says, exits with 0 and lacks the target.
--control makes the mistake a drop of the target instead.
"""

import os

from archive_support import Archiver, drain_stream, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case


def check_roll_forward():
    with Deployment(shard_count=1) as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        client = deployment.connect()
        client.ravelo.shipments.insert_many({"_id": key} for key in range(100))
        client.ravelo.staging.insert_one({"_id": "staged"})
        archiver.wait_for_present()
        backup_directory = take_backup(deployment)
        with client.watch() as stream:
            if IS_CONTROL:
                client.ravelo.shipments.drop()
            else:
                client.ravelo.staging.rename("shipments", dropTarget=True)
            events = drain_stream(stream)
        print([(event["operationType"], event["clusterTime"]) for event in events])
        archiver.wait_for_present()
        event_time = events[0]["clusterTime"]
        output_directory = os.path.join(deployment.root, "rolled")
        before = f"{event_time.time}:{event_time.inc}"
        result = roll_forward(
            backup_directory, archiver.archive_directory, output_directory, "--before", before
        )
        print("exit", result.returncode, result.stdout, result.stderr)
        document_count = len(read_backup_documents(output_directory))
        if document_count != 101:
            return f"exit status {result.returncode}, {document_count} of 101 documents"


run_case(check_roll_forward)
