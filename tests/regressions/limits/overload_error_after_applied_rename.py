"""Under overload of the config service, renameCollection fails with 462, "nothing was applied",
although it was applied.

Updates of a dropped collection fill the config service's queue. Meanwhile 150 connections each
rename one collection. maxTimeMS only shortens the run: without it, about 1 rename in 40 shows the
same.
Expected (E5, W3): a collection whose rename failed with 462 keeps its name.
Got: some of them are renamed. The reply has the labels SystemOverloadedError and RetryableError, so
drivers repeat the command. If an insert has created the source again, a repeat with dropTarget
drops the documents that the first attempt renamed.
--control leaves the updated collection in place, so the config service is not overloaded.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from node_monitor import send_command
from update_load import UpdateLoad

COLLECTION_COUNT = 150


def rename_collection(index):
    time.sleep(index * 0.1)
    command = {
        "renameCollection": f"logs.current{index}",
        "to": f"logs.previous{index}",
        "dropTarget": True,
        "maxTimeMS": 6000,
        "$db": "admin",
    }
    try:
        return send_command(BASE_PORT, command, timeout_s=40).get("code", 0)
    except TimeoutError:
        return "no reply"


def run_renames():
    load = UpdateLoad()
    with Cluster(shard_count=1, router_count=2) as cluster:
        with cluster.connect() as client:
            client.freight.shipments.insert_one({})
            for index in range(COLLECTION_COUNT):
                client.logs[f"current{index}"].insert_one({})
        load.start_updates()
        if not IS_CONTROL:
            cluster.connect().freight.shipments.drop()
        time.sleep(3)
        with ThreadPoolExecutor(COLLECTION_COUNT) as executor:
            codes = list(executor.map(rename_collection, range(COLLECTION_COUNT)))
        load.stop_updates()
        time.sleep(5)
        names = cluster.connect().logs.list_collection_names()
        print(
            dict(
                collections.Counter(
                    (code, f"previous{index}" in names) for index, code in enumerate(codes)
                )
            ),
            "by (code, is_renamed)",
        )
        applied = [
            index for index, code in enumerate(codes) if code == 462 and f"previous{index}" in names
        ]
        return f"{len(applied)} renames failed with 462 and were applied" if applied else None


run_case(run_renames)
