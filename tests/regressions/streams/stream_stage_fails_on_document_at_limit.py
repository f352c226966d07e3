"""S7, L1, Q1: a stream with $project or $set meets the insert of a document at the size or nesting
limit.

Expected: the event, as without stages and as in MongoDB 7.0.
Got: code 10334 or 15. Every resume meets the same event, so the consumer cannot pass it.
--control: the documents are 1 KiB and 2 levels below the limits.
"""

import bson
from archive_support import drain_stream
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    large = {"_id": 1, "text": ""}
    large["text"] = "x" * ((16 << 20) - len(bson.encode(large)) - (1024 if IS_CONTROL else 0))
    nested = 1
    for _ in range(177 if IS_CONTROL else 179):
        nested = {"a": nested}
    failures = []
    with Cluster(shard_count=1, router_count=1) as cluster:
        database = cluster.connect().test
        for name, document, stage in (
            ("large", large, {"$project": {"fullDocument": 1}}),
            ("nested", {"_id": 1, "a": nested}, {"$set": {"source": "test"}}),
        ):
            stream = database[name].watch([stage])
            database[name].insert_one(document)
            try:
                assert len(drain_stream(stream)) == 1
            except OperationFailure as error:
                failures.append(f"{name} with {stage}: {error.code} {error.details['errmsg']}")
    return "; ".join(failures)


run_case(case)
