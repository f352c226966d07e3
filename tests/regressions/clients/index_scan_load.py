"""Reads a collection through its indexes while documents change, ranges move and members die.

Usage: index_scan_load.py SECONDS [--control]

Expected (W5): each scan returns every document once and in the requested order, or fails with
code 175 after the loss of its snapshot. --control kills no member, and allows no such failure.
"""

import collections
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo import ReadPreference, UpdateOne
from pymongo.errors import OperationFailure

DOCUMENT_COUNT = 10_000
RANGE_SIZE = 500
# A filter, and whether the index also gives the order by rank.
QUERIES = {
    "plain": ({"rank": {"$gte": 0}}, False),
    "multikey": ({"ranks": {"$gte": 0}}, False),
    "sorted": ({"rank": {"$gte": 0}}, True),
    "null": ({"deleted": None}, True),
}
outcomes: collections.Counter[str] = collections.Counter()


def draw_rank():
    return random.randrange(1_000_000)


def update_documents(parcels):
    fields = [{"rank": draw_rank(), "ranks.0": draw_rank()} for _ in range(100)]
    parcels.bulk_write(
        [UpdateOne({"_id": random.randrange(DOCUMENT_COUNT)}, {"$set": each}) for each in fields],
        ordered=False,
    )
    time.sleep(0.02)


def move_range(client, shards):
    start = random.randrange(0, DOCUMENT_COUNT, RANGE_SIZE)
    client.admin.command(
        "moveRange", "test.parcels", min={"_id": start}, toShard=random.choice(shards)
    )
    time.sleep(0.1)


def kill_member(cluster, shards):
    time.sleep(2)
    member = random.choice(cluster.wait_for_members(random.choice(shards))[:2])
    cluster.kill_node(member)
    time.sleep(0.5)
    cluster.start_node(member)


def check_scan(parcels):
    name, (query, is_sorted) = random.choice(list(QUERIES.items()))
    preference = random.choice([ReadPreference.PRIMARY, ReadPreference.SECONDARY_PREFERRED])
    direction, pause_s = random.choice([1, -1]), random.choice([0, 0.05, 0.3])
    cursor = parcels.with_options(read_preference=preference).find(
        query, sort=[("rank", direction)] if is_sorted else None, batch_size=400
    )
    ids, ranks = [], []
    try:
        for document in cursor:
            ids.append(document["_id"])
            ranks.append(document["rank"] * direction)
            if len(ids) % 400 == 0:
                time.sleep(pause_s)
    except OperationFailure as error:
        is_allowed = error.code == 175 and not IS_CONTROL
        outcomes[f"{name}: {'allowed' if is_allowed else 'WRONG'} code {error.code}"] += 1
        return
    is_right = sorted(ids) == list(range(DOCUMENT_COUNT)) and (
        not is_sorted or ranks == sorted(ranks)
    )
    outcomes[f"{name}: {'right' if is_right else 'WRONG'}"] += 1
    if not is_right:
        print(f"{name} on {preference.name}: {len(ids)} results, {len(set(ids))} documents")


def case():
    with Cluster(shard_count=3, router_count=2, balancer_enabled="false") as cluster:
        client = cluster.connect()
        client.admin.command("shardCollection", "test.parcels", key={"_id": 1})
        middles = [{"_id": key} for key in range(0, DOCUMENT_COUNT, RANGE_SIZE)]
        client.admin.command("split", "test.parcels", middles=middles)
        shards = [shard["_id"] for shard in client.admin.command("listShards")["shards"]]
        parcels = client.test.parcels
        for keys in ["rank", "ranks", [("deleted", 1), ("rank", 1)]]:
            parcels.create_index(keys)
        parcels.insert_many(
            {"_id": key, "rank": draw_rank(), "ranks": [draw_rank(), draw_rank()]}
            for key in range(DOCUMENT_COUNT)
        )
        for _ in middles:
            move_range(client, shards)
        end_time = time.monotonic() + float(sys.argv[1])

        def repeat_action(action, *arguments):
            while time.monotonic() < end_time:
                try:
                    action(*arguments)
                except OperationFailure as error:
                    outcomes[f"{action.__name__}: code {error.code}"] += 1

        actions = [(update_documents, parcels), (move_range, client, shards)]
        actions += [(check_scan, cluster.connect(index % 2).test.parcels) for index in range(8)]
        actions += [] if IS_CONTROL else [(kill_member, cluster, shards)]
        with ThreadPoolExecutor(len(actions)) as executor:
            list(executor.map(lambda action: repeat_action(*action), actions))
        print(dict(sorted(outcomes.items())))
        return ", ".join(outcome for outcome in outcomes if "WRONG" in outcome) or None


run_case(case)
