"""The shard key cache is bounded in slots and not in bytes, so long shard keys take a member far
beyond its memory bound.

50,000 documents have distinct shard keys of 12,000 bytes that differ in their first 8. One client
updates each once by shard key.

Expected (R15): with cache_bytes=64MiB at most 256 + 16 + 32 + 18 = 322 MiB are resident.
Got: the primary keeps about 600 MiB while idle; 131,072 slots of 16 KiB would be 2 GiB.
--control adds _id to each filter, which does not use that cache.
"""

import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo import UpdateOne

DOCUMENT_COUNT = 50_000
BOUND_MEBIBYTES = 322


def make_shard_key(number):
    return f"{number:08}" + "x" * 12_000


def read_resident_mebibytes(node):
    with open(f"/proc/{node['pid']}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith("VmRSS")) >> 10


def case():
    with Cluster(1, 1, cache_bytes="64MiB", log_window_bytes="64MiB") as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "test.pages", key={"url": 1})
        pages = client.test.pages
        for first in range(0, DOCUMENT_COUNT, 500):
            numbers = range(first, first + 500)
            pages.insert_many(
                [{"_id": number, "url": make_shard_key(number)} for number in numbers]
            )
            filters = [
                {"url": make_shard_key(number), **({"_id": number} if IS_CONTROL else {})}
                for number in numbers
            ]
            pages.bulk_write([UpdateOne(each, {"$set": {"status": 1}}) for each in filters])
        time.sleep(5)
        sizes = [read_resident_mebibytes(node) for node in cluster.wait_for_members("shard0")]
        print(f"resident MiB of the idle primary and followers: {sizes}")
        if max(sizes) > BOUND_MEBIBYTES:
            return f"a member has {max(sizes)} MiB resident; the bound is {BOUND_MEBIBYTES}"


run_case(case)
