"""Q1, B1: dropIndexes "*" waits for a running TTL index build, answers ok and leaves that index,
which then deletes the documents.

No fault. createIndexes builds a TTL index over 400,000 old documents. Another client runs
dropIndexes "*" while currentOp shows it.
Expected, as in MongoDB 7.0: the build is aborted or its index is dropped; or dropIndexes fails.
Got: ok, the index exists, and it deletes the documents. --by-name answers IndexNotFound instead.
--control drops the index after its build. --mongod PORT runs the same steps on a MongoDB server.
"""

import datetime
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case, wait_until
from pymongo import MongoClient
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 400_000
INDEX_NOT_FOUND = 27


def run_command(database, *arguments, **fields):
    """Returns the error code, or 0."""
    start_time = time.monotonic()
    try:
        database.command(*arguments, **fields)
        code = 0
    except OperationFailure as error:
        code = error.code
    print(f"{arguments[0]}: code {code} after {time.monotonic() - start_time:.1f} s")
    return code


def run_steps(client):
    database, collection = client.test, client.test.scans
    times = [datetime.datetime(2020, 1, day) for day in range(1, 9)]
    collection.drop()
    collection.insert_many({"_id": key, "time": times} for key in range(DOCUMENT_COUNT))
    indexes = [{"key": {"time": 1}, "name": "time_1", "expireAfterSeconds": 60}]
    build = threading.Thread(
        target=run_command, args=(database, "createIndexes", "scans"), kwargs={"indexes": indexes}
    )
    build.start()
    if IS_CONTROL:
        build.join()
    else:
        wait_until(
            lambda: any(
                "createIndexes" in entry.get("command", {})
                for entry in client.admin.command("currentOp")["inprog"]
            ),
            "createIndexes to run",
        )
        time.sleep(0.3)
        if not build.is_alive():
            raise RuntimeError("the build ended before dropIndexes")
    code = run_command(
        database, "dropIndexes", "scans", index="time_1" if "--by-name" in sys.argv else "*"
    )
    build.join()
    time.sleep(10)
    names, count = list(collection.index_information()), collection.count_documents({})
    print(f"indexes={names}, {count} documents")
    if code in (0, INDEX_NOT_FOUND) and "time_1" in names:
        return (
            f"the TTL index exists after dropIndexes answered with code {code}, and {count} of "
            f"{DOCUMENT_COUNT} documents remain"
        )


def case():
    if "--mongod" in sys.argv:
        return run_steps(MongoClient("127.0.0.1", int(sys.argv[sys.argv.index("--mongod") + 1])))
    with Cluster(shard_count=1, router_count=1, ttl_interval_ms=3000) as cluster:
        return run_steps(cluster.connect())


run_case(case)
