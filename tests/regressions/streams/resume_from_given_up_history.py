"""S2, S8: a stream resumes after it has returned an insert that a lost majority then gave up.

Usage: resume_from_given_up_history.py [old-disks] [same-second] [--control]

old-disks: two members return with older copies of their disks, and otherwise empty.
The stream resumes from a later event of another shard, and from a batch's token.
same-second: both tokens are from the second of the last surviving write.
Expected: code 286 for both tokens, and no error for a stream that was opened after the recovery.
Got: the stream continues without an error.
--control reboots the members with their current disks, after which both tokens must resume.
"""

import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from recovery_support import accept_lost_entries, restore_data, save_data

HISTORY_LOST = 286
HAS_OLD_DISKS = "old-disks" in sys.argv


def find_resume_error(client, token):
    """Returns the error code, or None if the stream reaches the last insert."""
    try:
        with client.watch(resume_after=token, max_await_time_ms=100) as stream:
            while stream.next()["documentKey"]["_id"] != "after":
                pass
    except OperationFailure as error:
        return error.code
    return None


def check_resume():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        for name in deployment.shard_names:
            client.admin.command("enableSharding", name, primaryShard=name)
            client[name].parcels.insert_one({"_id": "first"})
        for member in deployment.sets["shard0"] if HAS_OLD_DISKS else ():
            member.stop()
            save_data(member)
            member.start()
            deployment.wait_for_members("shard0")
        *others, survivor = deployment.wait_for_members("shard0")
        stream = client.watch(max_await_time_ms=50)
        time.sleep(1.02 - time.time() % 1)
        client.shard0.parcels.insert_one({"_id": "survives"})
        time.sleep(0.1)
        survivor.stop()
        client.shard0.parcels.insert_one({"_id": "given up"})
        time.sleep(0 if "same-second" in sys.argv else 1.5)
        client.shard1.parcels.insert_one({"_id": "other"})
        tokens = {"event": [stream.next() for _ in range(3)][-1]["_id"]}
        stream.try_next()
        tokens["batch"] = stream.resume_token
        stream.close()

        for member in others:
            member.stop()
            member.remove_marker()
            if not IS_CONTROL:
                restore_data(member) if HAS_OLD_DISKS else member.remove_data()
        for member in *others, survivor:
            member.start()
        accept_lost_entries(deployment, "shard0")
        deployment.wait_for_members("shard0")
        with client.watch() as stream:
            later_token = stream.resume_token
        client.shard0.parcels.insert_one({"_id": "after"})
        codes = {kind: find_resume_error(client, token) for kind, token in tokens.items()}
        if set(codes.values()) != {None if IS_CONTROL else HISTORY_LOST}:
            return f"the error codes of the resumed streams are {codes}"
        if (code := find_resume_error(client, later_token)) is not None:
            return f"a token from after the recovery fails with {code}"


run_case(check_resume)
