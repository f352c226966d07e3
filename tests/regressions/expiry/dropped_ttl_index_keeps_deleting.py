"""B1, Q9, T1: a TTL index that the catalog reports as dropped, or as longer, goes on deleting on a
healthy shard.

shard1 fails while it receives a range. A dropIndexes of the TTL index times out. listIndexes then
shows only `_id_`, and a repeated dropIndexes answers IndexNotFound. 100 old documents are inserted
on the healthy shard0.
Expected: they remain; or listIndexes still shows the old definition, and the second command does
not confirm the change.
Got: TTL deletes all of them.
--coll-mod raises expireAfterSeconds instead, and confirms the new value with listIndexes and
createIndexes.
--control lets the move end before shard1 fails.
"""

import datetime
import sys
import threading
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

IS_COLL_MOD = "--coll-mod" in sys.argv
DAY_S = 86400
INDEX_NOT_FOUND = 27


def run_command(database, *arguments, **fields):
    """Returns the error code, or 0."""
    try:
        database.command(*arguments, **fields)
        return 0
    except OperationFailure as error:
        print(f"{arguments[0]} failed with code {error.code}")
        return error.code


def case():
    with Cluster(
        router_count=1,
        ttl_interval_ms=200,
        balancer_enabled="false",
        migration_bytes_per_second="1MiB",
    ) as cluster:
        client = cluster.connect()
        database, collection = client.test, client.test.scans
        client.admin.command("shardCollection", "test.scans", key={"_id": 1})
        client.admin.command("split", "test.scans", middle={"_id": 1000})
        client.admin.command("moveRange", "test.scans", min={"_id": 2000}, toShard="shard1")
        for key in (0, 1000):
            client.admin.command("moveChunk", "test.scans", find={"_id": key}, to="shard0")
        collection.create_index("time", expireAfterSeconds=60)
        collection.insert_many({"_id": key, "padding": "x" * 100_000} for key in range(1000, 1040))
        members = cluster.wait_for_members("shard1")

        move = threading.Thread(
            target=run_command,
            args=(client.admin, "moveRange", "test.scans"),
            kwargs={"min": {"_id": 1000}, "toShard": "shard1", "maxTimeMS": 8000},
        )
        move.start()
        move.join(None if IS_CONTROL else 1)
        for member in members:
            cluster.kill_node(member)

        if IS_COLL_MOD:
            run_command(
                database,
                "collMod",
                "scans",
                index={"name": "time_1", "expireAfterSeconds": DAY_S},
                maxTimeMS=3000,
            )
            is_confirmed = (
                run_command(
                    database,
                    "createIndexes",
                    "scans",
                    maxTimeMS=3000,
                    indexes=[{"key": {"time": 1}, "name": "time_1", "expireAfterSeconds": DAY_S}],
                )
                == 0
            )
        else:
            run_command(database, "dropIndexes", "scans", index="time_1", maxTimeMS=3000)
            is_confirmed = run_command(
                database, "dropIndexes", "scans", index="time_1", maxTimeMS=3000
            ) in (0, INDEX_NOT_FOUND)
        expiries = {
            index["name"]: index.get("expireAfterSeconds") for index in collection.list_indexes()
        }
        print(f"the second command confirms the change: {is_confirmed}; listIndexes: {expiries}")
        if expiries.get("time_1") == 60 and not is_confirmed:
            return None

        hour_ago = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=1)
        collection.insert_many({"_id": key, "time": hour_ago} for key in range(100))
        time.sleep(2)
        move.join()
        for member in members:
            cluster.start_node(member)
        cluster.wait_for_members("shard1")
        if (count := collection.count_documents({"_id": {"$lt": 100}})) != 100:
            return (
                f"{count} of 100 acknowledged documents of age 3600 s remain, although "
                f"listIndexes showed {expiries}"
            )


run_case(case)
