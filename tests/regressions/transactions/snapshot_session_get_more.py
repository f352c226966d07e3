"""PyMongo sends a snapshot session's readConcern with getMore too. The router
refuses that, so the session cannot read more than one batch. --control uses an ordinary session.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 300


def check_snapshot_cursor():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))
        with client.start_session(snapshot=not IS_CONTROL) as session:
            try:
                document_count = len(list(parcels.find(session=session)))
            except OperationFailure as error:
                return error.details["errmsg"]
        if document_count != DOCUMENT_COUNT:
            return f"{document_count} of {DOCUMENT_COUNT} documents"


run_case(check_snapshot_cursor)
