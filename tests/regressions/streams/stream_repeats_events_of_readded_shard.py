"""S2: a stream resumes from a position before a shard was removed and added again with the same
members.

Expected: one event for each of 100 inserts, or error 286. A refusal of addShard is accepted too.
Got: each insert that the shard had executed has two events, with different resume tokens.
--control: the shard is removed, and not added again.
"""

from collections import Counter

from archive_support import drain_stream, remove_shard
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with Cluster(shard_count=2, router_count=1) as cluster:
        client = cluster.connect()
        collection = client.test.items
        client.admin.command("shardCollection", "test.items", key={"_id": "hashed"})
        with collection.watch() as stream:
            token = stream.resume_token
        collection.insert_many({"_id": index} for index in range(100))
        address = client.config.shards.find_one({"_id": "shard1"})["host"]
        remove_shard(client, "shard1")
        if not IS_CONTROL:
            try:
                client.admin.command("addShard", address)
            except OperationFailure as error:
                print("addShard was refused:", error)
                return None
        try:
            events = drain_stream(collection.watch(resume_after=token))
        except OperationFailure as error:
            if error.code == 286:
                return None
            raise
        counts = Counter(event["documentKey"]["_id"] for event in events)
        if counts != Counter(range(100)):
            repeated_count = sum(count > 1 for count in counts.values())
            return (
                f"100 inserts gave {len(events)} events; {repeated_count} documents have more "
                "than one"
            )


run_case(case)
