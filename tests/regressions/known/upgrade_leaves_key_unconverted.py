"""U1, B2, Q6: a document whose _id is a rounded decimal lies at the lower bound of a range, in data
of b21c06d.

The range from 0.1 is on shard1, and the _id is 0.1000000000000000055511151231257827.
Expected: after the upgrade the document is found by its _id, and that _id cannot be inserted again.
Got: a scan returns it, but find by _id returns nothing, and an insert of the same _id succeeds, so
two documents have it.
--control puts the bound at 0.05.
"""

import glob

from bson import Decimal128
from harness import IS_CONTROL, run_case
from pymongo.errors import DuplicateKeyError
from saved_state import SavedCluster

KEY = Decimal128("0.1000000000000000055511151231257827")


def create_state(cluster):
    client = cluster.connect()
    client.admin.command("enableSharding", "test", primaryShard="shard0")
    client.admin.command("shardCollection", "test.prices", key={"_id": 1})
    bound = {"_id": 0.05 if IS_CONTROL else 0.1}
    client.admin.command("split", "test.prices", middle=bound)
    client.admin.command("moveChunk", "test.prices", find=bound, to="shard1")
    client.test.prices.insert_one({"_id": KEY, "origin": "old"})
    assert client.test.prices.find_one({"_id": KEY})


def case():
    with SavedCluster(
        "id_at_range_bound" + ".control" * IS_CONTROL,
        "b21c06d",
        create_state,
        2,
        balancer_enabled="false",
    ) as cluster:
        cluster.start_nodes()

        prices = cluster.connect().test.prices
        assert len(list(prices.find())) == 1
        logs = "".join(
            open(path, errors="replace").read() for path in glob.glob(f"{cluster.directory}/logs/*")
        )
        print("key_not_converted is logged:", "key_not_converted" in logs)
        print("cluster status exits with", cluster.run("status", check=False).returncode)
        failures = []
        if (count := prices.estimated_document_count()) != 1:
            failures.append(f"count is {count}")
        if prices.find_one({"_id": KEY}) is None:
            failures.append("find by _id returns nothing")
        try:
            prices.insert_one({"_id": KEY, "origin": "new"})
            failures.append(f"the _id was inserted again: {list(prices.find())}")
        except DuplicateKeyError:
            pass
        return "; ".join(failures)


run_case(case)
