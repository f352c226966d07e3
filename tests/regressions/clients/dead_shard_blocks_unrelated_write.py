"""An updateOne whose filter selects keys of two healthy shards fails while a third shard is down.

Expected (T1, Q4): it succeeds, as find and updateMany with the same filter do. Got: code 262.
The control leaves the third shard running.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure


def case():
    with Cluster(shard_count=3, router_count=1, balancer_enabled="false") as cluster:
        client = cluster.connect()
        parcels = client.tracking.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": 1})
        client.admin.command("split", parcels.full_name, middles=[{"_id": 1}, {"_id": 2}])
        for key in range(3):
            client.admin.command(
                "moveChunk", parcels.full_name, find={"_id": key}, to=f"shard{key}"
            )
        parcels.insert_many({"_id": key} for key in range(3))
        if not IS_CONTROL:
            for member in cluster.wait_for_members("shard2"):
                cluster.kill_node(member)
        query, update = {"_id": {"$in": [0, 1]}}, {"$inc": {"scan_count": 1}}
        assert len(list(parcels.find(query))) == 2
        assert parcels.update_many(query, update).modified_count == 2
        try:
            assert parcels.update_one(query, update).modified_count == 1
        except OperationFailure as error:
            if error.code != 262:
                raise
            return f"find and updateMany succeeded; updateOne failed: {error.details['errmsg']}"
    return None


run_case(case)
