"""A stream cannot resume after a reboot of its set that loses one disk while another member lags.

The third member holds every write. Expected (S8): the token resumes. Got: code 286, because two
members lack a committed entry, as they would with two old disks. --control keeps the disk.
"""

import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure


def case():
    with Deployment(shard_count=1) as deployment:
        client = deployment.connect()
        parcels = client.test.parcels
        parcels.insert_one({"_id": 0})
        members = deployment.wait_for_members("shard0")
        _, emptied_member, lagging_member = members
        lagging_member.stop()
        # After a reboot, a member knows of commits only as far as its store has written back.
        parcels.database.padding.insert_many({"padding": bytes(100_000)} for _ in range(600))
        with parcels.watch(max_await_time_ms=100) as stream:
            time.sleep(1.02 - time.time() % 1)
            parcels.insert_one({"_id": 1})
            stream.next()
            # Moves the token past the shard's last write, within the same second.
            client.admin.command("balancerStop")
            assert stream.try_next() is None
            token = stream.resume_token
        for member in members:
            member.stop()
            member.remove_marker()
        if not IS_CONTROL:
            emptied_member.remove_data()
        for member in members:
            member.start()
        deployment.wait_for_members("shard0")
        parcels.insert_one({"_id": 2})
        assert parcels.distinct("_id") == [0, 1, 2]
        try:
            with parcels.watch(resume_after=token) as stream:
                assert stream.next()["documentKey"] == {"_id": 2}
        except OperationFailure as error:
            return f"no write was lost, but the stream fails with code {error.code}"


run_case(case)
