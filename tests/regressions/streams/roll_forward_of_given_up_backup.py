"""K10, K11: a backup holds a write that a lost majority gives up, and no archiver has seen it.

Steps: the archiver and one member of the shard stop. A document is inserted and a backup is taken.
The two other members lose their disks. The archiver continues with the surviving history.
Expected: a roll-forward of that backup fails, and one of an earlier backup equals the cluster.
Got: it exits with 0, and holds the given-up document beside the later ones.
--control stops no member early, so that nothing is given up and both roll-forwards must succeed.
"""

from archive_support import Archiver, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, run_case, wait_until
from recovery_support import accept_lost_entries


def wait_for_replication(deployment):
    def has_converged():
        status = deployment.get_status()
        return (
            len({status[member.name]["applied_index"] for member in deployment.sets["shard0"]}) == 1
        )

    wait_until(has_converged, "equal applied indexes in shard0")


def check_roll_forward():
    with Deployment() as deployment, Archiver(deployment, BASE_PORT + 90) as archiver:
        parcels = deployment.connect().test.parcels
        parcels.insert_one({"_id": "first"})
        archiver.wait_for_present()
        earlier_backup = take_backup(deployment, "earlier")
        archiver.stop()
        parcels.insert_one({"_id": "survives"})
        wait_for_replication(deployment)
        primary, follower, survivor = deployment.wait_for_members("shard0")
        if not IS_CONTROL:
            survivor.stop()
        parcels.insert_one({"_id": "given up"})
        later_backup = take_backup(deployment, "later")
        if IS_CONTROL:
            wait_for_replication(deployment)
        for member in primary, follower, survivor:
            member.stop()
        for member in primary, follower:
            member.remove_marker()
            member.remove_data()
        for member in primary, follower, survivor:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        archiver.start()
        parcels.insert_one({"_id": "after"})
        archiver.wait_for_present()

        expected_ids = sorted(document["_id"] for document in parcels.find())
        for backup in earlier_backup, later_backup:
            output_directory = backup + "-rolled"
            result = roll_forward(backup, archiver.archive_directory, output_directory)
            print("exit", result.returncode, result.stderr[-400:])
            if backup is later_backup and not IS_CONTROL and "lost majority" in result.stderr:
                continue
            ids = sorted(document["_id"] for document in read_backup_documents(output_directory))
            if result.returncode != 0 or ids != expected_ids:
                return (
                    f"the roll-forward of {backup} exited with {result.returncode} and holds "
                    f"{ids}; the cluster holds {expected_ids}"
                )


run_case(check_roll_forward)
