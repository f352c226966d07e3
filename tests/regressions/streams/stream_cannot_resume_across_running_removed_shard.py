"""S2, S8: a stream resumes on a restarted router, from a position before the removal of a shard
that still runs.

Expected: the 100 insert events. Code 286 is documented only for a removed shard "that has since
been stopped".
Got: code 286, "the address of shard 2 is unknown", although a router that was not restarted returns
the events.
--control: the router is not restarted.
"""

from archive_support import drain_stream, remove_shard
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with Cluster(shard_count=2, router_count=2) as cluster:
        client = cluster.connect(0)
        client.admin.command("shardCollection", "test.items", key={"_id": "hashed"})
        with client.test.items.watch() as stream:
            token = stream.resume_token
        client.test.items.insert_many({"_id": index} for index in range(100))
        cluster.connect(1).test.items.count_documents({})
        remove_shard(client, "shard1")
        if not IS_CONTROL:
            cluster.run("stop-node", "router-1")
            cluster.run("start-node", "router-1")
        assert len(drain_stream(client.test.items.watch(resume_after=token))) == 100
        try:
            events = drain_stream(cluster.connect(1).test.items.watch(resume_after=token))
        except OperationFailure as error:
            return (
                f"router-0 returns 100 events, and router-1 fails with {error.code}: "
                f"{error.details['errmsg']}"
            )
        if len(events) != 100:
            return f"router-1 returned {len(events)} of 100 events"


run_case(case)
