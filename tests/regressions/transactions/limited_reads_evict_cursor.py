"""A transaction iterates over one index cursor. For each result it updates a document, and runs a
findOne through an index. Each findOne pins a version of the write set, so the cursor's getMore
fails with code 257. In --control, the findOne is by _id.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 500


def check_cursor():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        parcels.create_index("priority")
        parcels.insert_many({"_id": key, "priority": key} for key in range(DOCUMENT_COUNT))
        query = {"priority": {"$gte": 0}}
        returned_count = 0
        with client.start_session() as session:
            session.start_transaction()
            parcels.update_one({"_id": 0}, {"$inc": {"scan_count": 1}}, session=session)
            try:
                for parcel in parcels.find(query, session=session):
                    returned_count += 1
                    update = {"$inc": {"scan_count": 1}}
                    parcels.update_one({"_id": parcel["_id"]}, update, session=session)
                    parcels.find_one({"_id": 0} if IS_CONTROL else query, session=session)
            except OperationFailure as error:
                return f"after {returned_count} documents: {error.details['errmsg']}"
        if returned_count != DOCUMENT_COUNT:
            return f"{returned_count} of {DOCUMENT_COUNT} documents"


run_case(check_cursor)
