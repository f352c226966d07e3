"""S2, S7, R2: after a reboot of one shard's members, which loses nothing, a stream cannot resume
from an event that another shard logged during the outage. --control keeps the restart markers.
--two reboots only two of the three members.

A position without `_history` must resume from before and after the outage. Within it, it must fail
with code 286, because it could be from a history that old disks have given up.
"""

import sys
import time

from archive_support import drain_stream
from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure

HISTORY_LOST = 286


def read_keys(collection, position):
    """Returns the keys of the events after `position`, or the error code."""
    try:
        events = drain_stream(collection.watch(**position, max_await_time_ms=100))
    except OperationFailure as error:
        return error.code
    return [event["documentKey"]["_id"] for event in events]


def check_resume():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "ravelo", primaryShard="shard0")
        shipments = client.ravelo.shipments
        with shipments.watch() as stream:
            shipments.insert_one({"_id": 0})
            earlier_event = stream.next()
        stream = shipments.watch(max_await_time_ms=100)
        members = deployment.sets["shard1"][: 2 if "--two" in sys.argv else 3]
        for member in members:
            member.stop()
            if not IS_CONTROL:
                member.remove_marker()
        time.sleep(2.5)
        shipments.insert_many([{"_id": index} for index in range(1, 4)])
        time.sleep(1)
        for member in members:
            member.start()
        deployment.wait_for_members("shard1")
        events = drain_stream(stream)
        assert [event["documentKey"]["_id"] for event in events] == [1, 2, 3], events
        shipments.insert_one({"_id": 4})
        (later_event,) = drain_stream(stream)
        cases = [
            ({"resume_after": events[0]["_id"]}, [2, 3, 4]),
            ({"resume_after": {"_data": earlier_event["_id"]["_data"]}}, [1, 2, 3, 4]),
            ({"start_at_operation_time": earlier_event["clusterTime"]}, [0, 1, 2, 3, 4]),
            ({"start_at_operation_time": later_event["clusterTime"]}, [4]),
            (
                {"resume_after": {"_data": events[0]["_id"]["_data"]}},
                [2, 3, 4] if IS_CONTROL else HISTORY_LOST,
            ),
            (
                {"start_at_operation_time": events[0]["clusterTime"]},
                [1, 2, 3, 4] if IS_CONTROL else HISTORY_LOST,
            ),
        ]
        for position, expected in cases:
            if (actual := read_keys(shipments, position)) != expected:
                return f"{position} gave {actual}, expected {expected}"


run_case(check_resume)
