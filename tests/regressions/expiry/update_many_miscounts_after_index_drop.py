"""E2, W3: an updateMany or deleteMany with a hint reports fewer documents than it wrote if the
hinted index is dropped meanwhile.

No fault. Each round writes 3,000 documents with a hint, while another client drops that index.
Expected: the reply's `n` equals the number of written documents, with or without a writeErrors
entry; or the whole command fails, which leaves its outcome unknown.
Got: a writeErrors entry (code 2), and an `n` below the number of documents that were updated or
deleted.
--control drops another index.
"""

import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 3000
ROUND_COUNT = 10


def run_round(client, name, is_delete):
    collection = client.test[name]
    collection.insert_many(
        {"_id": key, "state": "open", "zone": key % 10, "scans": list(range(50))}
        for key in range(DOCUMENT_COUNT)
    )
    collection.create_index("state")
    collection.create_index("zone")
    collection.create_index([("scans", 1), ("is_done", 1)])

    def drop_index():
        while collection.find_one({"_id": 0, "is_done": None}):
            time.sleep(0.001)
        collection.drop_index("zone_1" if IS_CONTROL else "state_1")

    thread = threading.Thread(target=drop_index, daemon=True)
    thread.start()
    statement = {"q": {"state": "open"}, "hint": "state_1"}
    try:
        if is_delete:
            reply = client.test.command("delete", name, deletes=[{**statement, "limit": 0}])
        else:
            reply = client.test.command(
                "update",
                name,
                updates=[{**statement, "u": {"$set": {"is_done": True}}, "multi": True}],
            )
    except OperationFailure as error:
        print(f"{name}: the command failed with {error.code}")
        return None
    finally:
        thread.join(30)
    written_count = DOCUMENT_COUNT - collection.count_documents({"is_done": None})
    codes = [error["code"] for error in reply.get("writeErrors", [])]
    print(f"{name}: n={reply['n']} writeErrors={codes} written_count={written_count}")
    return (
        f"{name} reported n={reply['n']}, but wrote {written_count}"
        if reply["n"] != written_count
        else None
    )


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        client = cluster.connect()
        results = [
            run_round(client, f"{['update', 'delete'][index % 2]}{index}", index % 2 == 1)
            for index in range(ROUND_COUNT)
        ]
        violations = [result for result in results if result]
        return violations and f"{len(violations)} of {ROUND_COUNT} rounds; {violations[0]}"


run_case(case)
