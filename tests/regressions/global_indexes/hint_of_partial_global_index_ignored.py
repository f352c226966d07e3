"""Q5: reads and writes have the hint of a sparse or partial global index.

Expected, as with a local index and in MongoDB 7.0.34: they match only the documents in that index.
Got: the hint is accepted and ignored, so deleteMany and updateMany write the other documents too.
--control creates local indexes.
"""

from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT = 30
OPTIONS = {} if IS_CONTROL else {"global": True}


def run_requests(parcels, options):
    """Returns the number of documents that each request matches."""
    parcels.insert_many(
        {
            "_id": key,
            "customer": key % 2,
            "is_closed": key < 10,
            **({"claim": key} if key < 5 else {}),
        }
        for key in range(DOCUMENT_COUNT)
    )
    parcels.create_index("claim", name="sparse", sparse=True, **options)
    parcels.create_index(
        "customer", name="partial", partialFilterExpression={"is_closed": True}, **options
    )
    change = {"$inc": {"version": 1}}
    return {
        "find, sparse": len(list(parcels.find().hint("sparse"))),
        "find, partial": len(list(parcels.find({"customer": 1}).hint("partial"))),
        "count, sparse": parcels.count_documents({}, hint="sparse"),
        "updateOne by _id, sparse": parcels.update_one(
            {"_id": 20}, change, hint="sparse"
        ).matched_count,
        "updateMany, partial": parcels.update_many(
            {"customer": 1}, change, hint="partial"
        ).matched_count,
        "deleteMany, sparse": parcels.delete_many({}, hint="sparse").deleted_count,
    }


MONGODB_COUNTS = {
    "find, sparse": 5,
    "find, partial": 5,
    "count, sparse": 5,
    "updateOne by _id, sparse": 0,
    "updateMany, partial": 5,
    "deleteMany, sparse": 5,
}


def check_hints():
    with Cluster(router_count=1) as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": "hashed"})
        counts = run_requests(client.ravelo.parcels, OPTIONS)
        return "\n".join(
            f"{name}: {counts[name]} documents, expected {expected}"
            for name, expected in MONGODB_COUNTS.items()
            if counts[name] != expected
        )


if __name__ == "__main__":
    run_case(check_hints)
