"""G2, G8: a document within the limits of a unique global index (1,000 elements, 2,000 bytes in a
later field) is inserted again under another _id.

Expected: code 11000.
Got: the shard computes all 1,000 keys for each of the 1,000 checks, passes the claim's 1.5 s, and
starts again until the request's deadline.
--control has 100 elements.
"""

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import DuplicateKeyError, PyMongoError

ELEMENT_COUNT = 100 if IS_CONTROL else 1000


def check_duplicate():
    with Cluster(router_count=1) as cluster:
        client = cluster.connect(timeoutMS=30_000)
        pallets = client.ravelo.pallets
        client.admin.command("shardCollection", pallets.full_name, key={"_id": "hashed"})
        pallets.create_index([("barcodes", 1), ("route", 1)], unique=True, **{"global": True})
        fields = {
            "barcodes": [f"{index:012}" for index in range(ELEMENT_COUNT)],
            "route": "r" * 2000,
        }
        pallets.insert_one({"_id": 0, **fields})
        try:
            pallets.insert_one({"_id": 1, **fields})
        except DuplicateKeyError:
            return None
        except PyMongoError as error:
            return f"the duplicate gets no answer in 30 s: {str(error)[:200]}"
        return "the duplicate was inserted"


run_case(check_duplicate)
