"""C11: the config service stops. The router holds the collection's map, every primary has
maintained the indexes since it started, and no range has moved.

Expected: requests are served, because none is of a listed kind.
Got: code 262 for a query on a global index that this router has not used yet, for the insert of a
duplicate (instead of 11000), and for the insert of a unique value that a delete has freed.
--control leaves the config service running.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = 40
DUPLICATE_KEY = 11000


def check_outage():
    with Cluster(balancer_enabled="false") as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": "hashed"})
        client.ravelo.parcels.create_index("reference", unique=True, **{"global": True})
        client.ravelo.parcels.create_index("customer", **{"global": True})
        database = cluster.connect(1, retryWrites=False, retryReads=False).ravelo
        for key in range(DOCUMENT_COUNT):
            database.parcels.insert_one({"_id": key, "reference": key, "customer": key % 4})
            database.parcels.find_one({"reference": key})
            time.sleep(0.02)
        for node in [] if IS_CONTROL else cluster.wait_for_members("config"):
            cluster.kill_node(node)

        def run_command(*arguments, **fields):
            return database.command(*arguments, **fields, maxTimeMS=5000)

        def count_matches(query):
            return len(run_command("find", "parcels", filter=query)["cursor"]["firstBatch"])

        def insert_document(key, reference):
            reply = run_command(
                "insert", "parcels", documents=[{"_id": key, "reference": reference}]
            )
            return [error["code"] for error in reply.get("writeErrors", [])]

        assert count_matches({"reference": 1}) == 1 and insert_document(100, 100) == []
        assert database.parcels.delete_one({"_id": 2}).deleted_count == 1
        time.sleep(1)
        cases = {
            "find by customer": (lambda: count_matches({"customer": 1}), DOCUMENT_COUNT // 4),
            "insert of a duplicate": (lambda: insert_document(101, 1), [DUPLICATE_KEY]),
            "insert of a freed value": (lambda: insert_document(102, 2), []),
        }
        violations = []
        for name, (run_request, expected) in cases.items():
            try:
                actual = run_request()
            except PyMongoError as error:
                actual = f"code {getattr(error, 'code', None)}: {str(error)[:200]}"
            if actual != expected:
                violations.append(f"{name}: {actual}; expected {expected}")
        return "\n".join(violations)


run_case(check_outage)
