"""S8: startAtOperationTime continues silently from a history that two old disks gave up.

Usage: start_time_in_given_up_history.py [newer-copies | equal-logs | previous-release] [--control]

Steps: a consumer stores the clusterTime of its last event. That insert is given up, 3 s after the
last surviving one, because two members return with older copies of their disks after a reboot.
Expected (change_streams.md, History): code 286, as for that event's resume token.
Got: the stream continues without an error, and the consumer keeps a document that does not exist.
newer-copies: the two copies are newer than the third member's log.
equal-logs: all three logs end at the same entry, as they do after a power cut.
previous-release: the two members return with empty disks, and run WAYBILL_PREVIOUS.
--control empties the two disks, after which both positions fail with 286.
"""

import os
import sys
import time

from bson import Timestamp
from deployment import Deployment, UpgradedDeployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from recovery_support import accept_lost_entries, restore_data, save_data

HISTORY_LOST = 286
IS_MIXED = "previous-release" in sys.argv


def find_resume_error(parcels, **position):
    """Returns the error code, or None if the stream returns the insert after the recovery."""
    try:
        with parcels.watch(**position) as stream:
            assert stream.next()["documentKey"]["_id"] == "after"
    except OperationFailure as error:
        return error.code
    return None


def copy_disks(deployment, parcels):
    """Returns the running members whose disks have been copied, and the stopped survivor."""
    members = deployment.sets["shard0"]
    if "newer-copies" in sys.argv or "equal-logs" in sys.argv:
        *others, survivor = deployment.wait_for_members("shard0")
        time.sleep(1)
        survivor.stop()
        if "newer-copies" in sys.argv:
            time.sleep(2)
            parcels.insert_one({"_id": "survives"})
        for member in others:
            member.stop()
        for member in others:
            save_data(member)
        for member in others:
            member.start()
        return others, survivor
    for member in members:
        member.stop()
        save_data(member)
        member.start()
        deployment.wait_for_members("shard0")
    *others, survivor = deployment.wait_for_members("shard0")
    survivor.stop()
    return others, survivor


def check_resume():
    with UpgradedDeployment() if IS_MIXED else Deployment() as deployment:
        parcels = deployment.connect(timeoutMS=20000).test.parcels
        parcels.insert_one({"_id": "first"})
        others, survivor = copy_disks(deployment, parcels)
        time.sleep(3)
        with parcels.watch() as stream:
            parcels.insert_one({"_id": "given up"})
            event = stream.next()

        for member in others:
            member.stop()
            member.remove_marker()
            member.remove_data() if IS_CONTROL or IS_MIXED else restore_data(member)
        survivor.start()
        if IS_MIXED and not IS_CONTROL:
            deployment.binary = os.environ["WAYBILL_PREVIOUS"]
        for member in others:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        parcels.insert_one({"_id": "after"})
        assert parcels.find_one({"_id": "given up"}) is None
        start_time = Timestamp(event["clusterTime"].time, event["clusterTime"].inc + 1)
        codes = {
            "resumeAfter": find_resume_error(parcels, resume_after=event["_id"]),
            "startAtOperationTime": find_resume_error(parcels, start_at_operation_time=start_time),
        }
        if set(codes.values()) != {HISTORY_LOST}:
            return f"the error codes of the streams are {codes}"


run_case(check_resume)
