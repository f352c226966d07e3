"""U1, W14: reports on all collections include one that is being renamed.

The only collection is sharded, has 10 documents, and is renamed back and forth.
--control renames nothing.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case

ROUND_COUNT = 1000


def rename_repeatedly(database, stop_event):
    while not stop_event.is_set() and not IS_CONTROL:
        database.parcels.rename("shipments")
        database.shipments.rename("parcels")


def list_wrong_reports(client):
    databases = client.admin.command("listDatabases", filter={"name": "ravelo"})["databases"]
    distribution = client.admin.aggregate([{"$shardedDataDistribution": {}}])
    statistics = client.ravelo.command("collStats", "parcels")
    results = {
        "listDatabases": [database["empty"] for database in databases] == [False],
        "config.chunks": client.config.chunks.count_documents({}) == 1,
        "$shardedDataDistribution": [
            shard["numOwnedDocuments"] for entry in distribution for shard in entry["shards"]
        ]
        == [10],
        "collStats": (statistics["sharded"], statistics["count"]) in [(True, 10), (False, 0)],
    }
    return {name for name, is_correct in results.items() if not is_correct}


def read_during_renames():
    with Cluster(1, 2) as cluster, ThreadPoolExecutor(1) as pool:
        writer, reader = cluster.connect(0), cluster.connect(1)
        writer.admin.command("shardCollection", "ravelo.parcels", key={"kg": 1})
        writer.ravelo.parcels.insert_many([{"kg": number} for number in range(10)])
        stop_event = threading.Event()
        renames = pool.submit(rename_repeatedly, writer.ravelo, stop_event)
        try:
            names = set().union(*(list_wrong_reports(reader) for _ in range(ROUND_COUNT)))
        finally:
            stop_event.set()
        renames.result()
        return names and f"these reports omitted the collection: {sorted(names)}"


run_case(read_during_renames)
