"""`compare-members` neither ends nor prints anything while one follower's disk hangs (K13).

Expected: it exits with 1 and names the member. --control does not hang the disk.
"""

import os
import subprocess
import time

from deployment import Deployment
from disk_faults import DiskFaults
from harness import IS_CONTROL, run_case, run_waybill


def case():
    deployment = Deployment(1, 1, cache_bytes="8MiB")
    faults = DiskFaults(deployment.root)
    with deployment:
        parcels = deployment.connect().app.parcels
        parcels.insert_many({"_id": key, "label": os.urandom(4000)} for key in range(10_000))
        time.sleep(1)
        follower = deployment.wait_for_members("shard0")[1]
        if not IS_CONTROL:
            faults.start_fault({"data_directory": follower.data_directory}, "hang")
        try:
            result = run_waybill(
                "compare-members", *deployment.target_arguments, check=False, timeout=90
            )
        except subprocess.TimeoutExpired as error:
            return f"no exit after 90 s; stdout={error.stdout} stderr={error.stderr}"
        finally:
            faults.end_fault()
        print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
        if IS_CONTROL:
            return result.returncode != 0 and "the comparison failed without a fault"
        is_reported = f"{follower.name} could not be compared" in result.stderr
        return not (result.returncode == 1 and is_reported) and "the hung disk was not reported"


run_case(case)
