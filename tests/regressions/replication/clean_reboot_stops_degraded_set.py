"""While one member is down, a clean reboot of another leaves the shard without a primary.

Expected: writes resume without trust-disk, after the reboot of either remaining member.
--control keeps the restart markers.
"""

import signal

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import wait_until_serving


def check_clean_reboots():
    with Deployment(1, 1) as deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_one({"_id": "first"})
        primary, follower, absent = deployment.wait_for_members("shard0")
        absent.stop()
        for member in (follower, primary):
            parcels.insert_one({"_id": member.name})
            member.stop(signal.SIGTERM)
            if not IS_CONTROL:
                member.remove_marker()
            member.start()
            if not wait_until_serving(parcels):
                return f"the shard does not serve after the reboot of {member.name}"
        document_count = parcels.count_documents({})
        return document_count != 3 and f"{document_count} of 3 documents remain"


run_case(check_clean_reboots)
