"""S8: a cluster accepts another cluster's resume token that is later than its own start.

Expected: code 286, because the token is no position in this cluster's history.
Got: the stream skips this cluster's earlier writes without an error.
--control resumes with the cluster's own token.
"""

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def read_insert_token(parcels):
    with parcels.watch() as stream:
        parcels.insert_one({})
        return stream.next()["_id"]


def check_resume():
    with (
        Cluster(shard_count=1, router_count=1) as cluster,
        Cluster(shard_count=1, router_count=1, base_port=BASE_PORT + 200) as other,
    ):
        parcels = cluster.connect().test.parcels
        token = read_insert_token(parcels if IS_CONTROL else other.connect().test.parcels)
        try:
            parcels.watch(resume_after=token).close()
            code = None
        except OperationFailure as error:
            code = error.code
        if code != (None if IS_CONTROL else 286):
            return f"the error code of the resumed stream is {code}"


run_case(check_resume)
