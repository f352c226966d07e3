"""K10: after reset-shard --with, the former members return and the archiver restarts. It extends
the former set's archive to the present, so a roll-forward passes the loss and omits the successor's
writes. --control leaves the former members stopped.
"""

import os

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, run_waybill, wait_until


def check_roll_forward():
    with Deployment() as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        shipments = deployment.connect().ravelo.shipments
        shipments.insert_one({"_id": "before"})
        archiver.wait_for_present()
        backup = take_backup(deployment)
        archiver.wait_for_present()
        former_members = deployment.sets["shard0"]
        for member in former_members:
            member.stop()
        deployment.sets["shard0"] = []
        members = [deployment.add_member("shard0", f"shard0-{index}") for index in range(3, 6)]
        deployment.sets["shard0"] = members
        for member in members:
            member.members = deployment.format_members("shard0")
            member.start()
        wait_until(lambda: all("node_started" in member.read_log() for member in members), "start")
        deployment.run(
            "reset-shard",
            "shard0",
            "--yes",
            "--former-members-stopped",
            "--with",
            deployment.format_members("shard0"),
        )
        run_waybill("restore", *deployment.target_arguments, "--input", backup, "--shard", "shard0")
        shipments.insert_many([{"_id": index} for index in range(100)])
        archiver.wait_for_present()
        if not IS_CONTROL:
            for member in former_members:
                member.start()
            wait_until(
                lambda: any(
                    "lost_set_retired" in member.read_log() for member in deployment.sets["config"]
                ),
                "lost_set_retired",
            )
        write_time = deployment.connect().ravelo.command(
            "insert", "shipments", documents=[{"_id": "last"}]
        )["operationTime"]
        archiver.wait_for_present()
        archiver.stop()
        archiver.start()
        archiver.wait_for_present()
        output = os.path.join(deployment.root, "rolled")
        before = f"{write_time.time}:{write_time.inc + 1}"
        result = roll_forward(backup, archiver.archive_directory, output, "--before", before)
        print("exit", result.returncode, result.stdout, result.stderr[-300:])
        if result.returncode == 0 and (document_count := len(read_backup_documents(output))) != 102:
            return (
                f"roll-forward --before {before} exited with 0 and holds {document_count} of 102 "
                "documents"
            )


run_case(check_roll_forward)
