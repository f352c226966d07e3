"""A look-up has a condition that no value meets, on a later field of a global index.

Expected: no document, as without the index.
Got: the router ends with SIGSEGV in find_candidates, and so does each that the driver retries on.
--control uses local indexes.
"""

import itertools

from bson import MaxKey, MinKey
from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import ConnectionFailure

CONDITIONS = [
    *({"$lt": value} for value in ({}, "", b"", False, float("-inf"), MinKey())),
    *({"$gt": value} for value in (True, float("inf"), MaxKey())),
    {"$gt": 5, "$lt": 3},
    {"$in": []},
]


def check_lookups():
    with Cluster(router_count=1) as cluster:
        client = cluster.connect(retryReads=False)
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
        parcels.insert_one({"ascending": 1, "descending": 1, "weight": 4})
        directions = {"ascending": 1, "descending": -1}
        for field, direction in directions.items():
            options = {} if IS_CONTROL else {"global": True}
            parcels.create_index([(field, 1), ("weight", direction)], **options)
        # The router learns of the indexes from its first query.
        parcels.find_one({"ascending": 1})
        for field, condition in itertools.product(directions, CONDITIONS):
            query = {field: 1, "weight": condition}
            try:
                if documents := list(parcels.find(query)):
                    return f"{query} returns {documents}"
            except ConnectionFailure as error:
                return f"{query} ends the router: {error}"
        return None


run_case(check_lookups)
