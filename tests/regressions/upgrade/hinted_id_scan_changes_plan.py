"""A scan with the hint `_id_` under a hashed `_id` changes its plan between two batches (W5, C1).

Commit 69cc460 has sharded the collection. No document changes, and createIndex({_id: 1}) completes
while the cursor is open.
Expected: each document once. Got: documents are omitted or repeated, without an error.
The control omits the hint.
"""

from harness import IS_CONTROL, run_case
from saved_state import SavedCluster

DOCUMENT_COUNT = 1000


def create_state(cluster):
    client = cluster.connect()
    client.admin.command("shardCollection", "tracking.parcels", key={"_id": "hashed"})
    client.tracking.parcels.insert_many({"_id": key} for key in range(DOCUMENT_COUNT))


def check_scan():
    with SavedCluster("hashed_id", "69cc460", create_state) as cluster:
        cluster.start_nodes()
        parcels = cluster.connect().tracking.parcels
        hint = None if IS_CONTROL else "_id_"
        cursors = [parcels.find(hint=hint, batch_size=size) for size in (10, 900)]
        results = [[next(cursor)["_id"]] for cursor in cursors]
        parcels.create_index("_id")
        violations = []
        for ids, cursor in zip(results, cursors, strict=False):
            ids += [document["_id"] for document in cursor]
            omitted_count = DOCUMENT_COUNT - len(set(ids))
            repeated_count = len(ids) - len(set(ids))
            if omitted_count or repeated_count:
                violations.append(f"{omitted_count} documents omitted, {repeated_count} repeated")
        return "; ".join(violations)


run_case(check_scan)
