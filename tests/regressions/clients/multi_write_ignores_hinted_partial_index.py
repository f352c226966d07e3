"""A deleteMany or updateMany that hints a partial index also writes documents outside that index,
once the index is large.

Of 40,000 documents, the 20,000 with `expired: true` are in the partial index `expired_only`.
Expected (MongoDB 7.0): updateMany({}, hint) and deleteMany({}, hint) affect the 20,000 documents
that find({}, hint) returns. A refusal that writes nothing is accepted.
Got: updateMany changes 40,000, and deleteMany deletes thousands of documents that are not in the
index.
--control uses 2,000 documents, for which Waybill gives MongoDB's answer.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 2000 if IS_CONTROL else 40000


def run_write(write):
    try:
        write()
    except OperationFailure as error:
        print(f"refused with code {error.code}")


def check_hinted_writes():
    with Cluster(shard_count=1, router_count=1) as cluster:
        parcels = cluster.connect().tracking.parcels
        parcels.insert_many(
            [{"_id": index, "expired": index % 2 == 1} for index in range(DOCUMENT_COUNT)]
        )
        parcels.create_index(
            "expired", name="expired_only", partialFilterExpression={"expired": True}
        )
        print("find with the hint:", len(list(parcels.find({}, hint="expired_only"))))
        run_write(lambda: parcels.update_many({}, {"$set": {"marked": True}}, hint="expired_only"))
        marked_count = parcels.count_documents({"expired": False, "marked": True})
        run_write(lambda: parcels.delete_many({}, hint="expired_only"))
        lost_count = DOCUMENT_COUNT // 2 - parcels.count_documents({"expired": False})
        if marked_count or lost_count:
            return (
                f"outside the hinted index, updateMany changed {marked_count} documents and "
                f"deleteMany deleted {lost_count}"
            )
    return None


run_case(check_hinted_writes)
