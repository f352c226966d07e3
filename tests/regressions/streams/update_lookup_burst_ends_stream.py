"""S7, C1: two streams with updateLookup follow small updates, and then 64 increments of one 15 MiB
document.

Expected: each stream returns the 64 events, and the router stays below 4 GiB.
Got: each stream looks up and buffers 64 copies (960 MiB) at once, so one of them ends with code
146, on which drivers do not resume.
--control: the event before the increments is of the large document too.
"""

import threading

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

STREAM_COUNT = 2
UPDATE_COUNT = 64


def read_peak_mebibytes(pid):
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) // 1024 for line in status if line.startswith("VmHWM"))


def read_events(stream, failures):
    try:
        for _ in range(UPDATE_COUNT):
            stream.next()
    except PyMongoError as error:
        failures.append(f"{getattr(error, 'code', None)} {str(error).partition(', full error')[0]}")


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect().test.items
        collection.insert_many([{"_id": "small"}, {"_id": "large", "text": "x" * (15 << 20)}])
        streams = [collection.watch(full_document="updateLookup") for _ in range(STREAM_COUNT)]
        collection.update_one({"_id": "large" if IS_CONTROL else "small"}, {"$inc": {"count": 1}})
        for stream in streams:
            stream.next()
        for _ in range(UPDATE_COUNT):
            collection.update_one({"_id": "large"}, {"$inc": {"count": 1}})
        failures = []
        threads = [
            threading.Thread(target=read_events, args=(stream, failures)) for stream in streams
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        router_peak = read_peak_mebibytes(cluster.get_node("router-0")["pid"])
        primary_peak = max(
            read_peak_mebibytes(node["pid"]) for node in cluster.wait_for_members("shard0")
        )
        summary = (
            f"peak of the router: {router_peak} MiB, of a member: {primary_peak} MiB; failed "
            f"streams: {failures}"
        )
        print(summary)
        if failures or max(router_peak, primary_peak) > 4096:
            return summary


run_case(case)
