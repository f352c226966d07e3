"""S2, S7, R2: after a reboot of one shard's members, which loses nothing, a stream cannot resume
from an event that another shard logged during the outage. --control keeps the restart markers.
--two reboots only two of the three members.
"""

import sys
import time

from archive_support import drain_stream
from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure


def check_resume():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "ravelo", primaryShard="shard0")
        shipments = client.ravelo.shipments
        shipments.insert_one({"_id": 0})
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
        for position, expected_ids in (
            ({"resume_after": events[0]["_id"]}, [2, 3]),
            ({"resume_after": {"_data": events[0]["_id"]["_data"]}}, [2, 3]),
            ({"start_at_operation_time": events[0]["clusterTime"]}, [1, 2, 3]),
        ):
            try:
                resumed = drain_stream(shipments.watch(**position, max_await_time_ms=100))
            except OperationFailure as error:
                return f"{position} failed with {error.code}: {error.details['errmsg']}"
            assert [event["documentKey"]["_id"] for event in resumed] == expected_ids, resumed


run_case(check_resume)
