"""U4: until finalize-upgrade, a cluster writes only what release 0.3.0 can maintain.

A backup of this release has a small polygon under a 2dsphere index, which release 0.3.0 refuses.
It is restored into a cluster that is upgraded but not finalized, and where an insert of that
polygon fails. The cluster is rolled back, and the polygon is deleted.

Expected: the restore is refused, or queries through the index work after the rollback.
Got: the index keeps entries without a document. --control backs up a larger polygon.
"""

import math

from harness import BASE_PORT, IS_CONTROL, WAYBILL, Cluster, run_case, run_waybill
from pymongo.errors import OperationFailure
from saved_state import get_release_binary

SMALL_TRIANGLE = [[13.4, 52.5], [13.400001, 52.5000001], [13.4000005, 52.500001]]
LARGE_TRIANGLE = [[13.4, 52.5], [13.5, 52.51], [13.45, 52.6]]
WORLD = {"shape": {"$geoWithin": {"$centerSphere": [[0, 0], math.pi]}}}


def restart_cluster(cluster, binary):
    cluster.run("stop")
    cluster.binary = binary
    cluster.run("start")


def case():
    previous_binary = get_release_binary("ac39d7a7")
    with Cluster(1, 1, binary=previous_binary) as cluster:
        backup_directory = f"{cluster.root}/backup"
        with Cluster(1, 1, base_port=BASE_PORT + 100) as source:
            areas = source.connect().maps.areas
            areas.create_index([("shape", "2dsphere")])
            ring = LARGE_TRIANGLE if IS_CONTROL else SMALL_TRIANGLE
            polygon = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
            areas.insert_many([{"_id": 0, "shape": polygon}, {"_id": 1, "shape": [13, 52]}])
            run_waybill("backup", *source.target_arguments, "--output", backup_directory)
        restart_cluster(cluster, WAYBILL)
        command = ["restore", *cluster.target_arguments, "--input", backup_directory]
        result = run_waybill(*command, check=False)
        if result.returncode != 0:
            assert not IS_CONTROL and "finalize-upgrade" in result.stderr, result.stderr
            return None
        restart_cluster(cluster, previous_binary)
        areas = cluster.connect().maps.areas
        assert areas.delete_one({"_id": 0}).deleted_count == 1
        try:
            count = areas.count_documents(WORLD, hint="shape_2dsphere")
        except OperationFailure as error:
            return f"the query fails with code {error.code}: {error.details['errmsg']}"
        return None if count == 1 else f"count={count}, expected=1"


run_case(case)
