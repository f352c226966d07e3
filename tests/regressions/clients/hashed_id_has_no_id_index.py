"""Under the shard key {_id: "hashed"}, the `_id_` index that listIndexes shows has no entries and
no `_id` order.

Expected (MongoDB 7.0): find().sort({_id: 1}) returns all 56,000 documents of 2 KB by the index, and
a page of find({_id: {$gt: x}}).sort({_id: 1}).limit(10) examines about 10 documents on each shard.
Got: the sort fails with code 292, "add an index or a limit", although createIndexes of {_id: 1}
answers that it exists; and each page examines all 56,000 documents.
--control uses the shard key {region: "hashed"}.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 56000


def check_id_order():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command(
            "shardCollection", "tracking.parcels", key={"region" if IS_CONTROL else "_id": "hashed"}
        )
        parcels = client.tracking.parcels
        parcels.insert_many(
            [
                {"_id": index, "region": index, "text": "x" * 2000}
                for index in range(DOCUMENT_COUNT)
            ],
            ordered=False,
        )
        print(
            client.tracking.command(
                "createIndexes", "parcels", indexes=[{"key": {"_id": 1}, "name": "_id_"}]
            ).get("note")
        )
        violations = []
        page = {
            "find": "parcels",
            "filter": {"_id": {"$gt": 30000}},
            "sort": {"_id": 1},
            "limit": 10,
        }
        statistics = client.tracking.command("explain", page, verbosity="executionStats")[
            "executionStats"
        ]
        if statistics["totalDocsExamined"] > DOCUMENT_COUNT // 10:
            violations.append(f"a page of 10 examined {statistics['totalDocsExamined']} documents")
        try:
            if [parcel["_id"] for parcel in parcels.find(allow_disk_use=False).sort("_id")] != list(
                range(DOCUMENT_COUNT)
            ):
                violations.append("the sort returned other documents or another order")
        except OperationFailure as error:
            violations.append(f"sort by _id failed with code {error.code}")
        return "; ".join(violations) or None


run_case(check_id_order)
