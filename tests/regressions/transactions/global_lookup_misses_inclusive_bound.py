"""Look-ups bound the last field of a global index by $in, or by an inclusive end of a range.

Expected: every matching document.
Got: with $in, one in 256 is missing. Its entry continues with a hash that begins with
the byte that ends the interval.
--control uses local indexes.
"""

import itertools

from harness import IS_CONTROL, Cluster, run_case

DOCUMENT_COUNT = 3000
CONDITIONS = [4, {"$in": [4, 5]}, {"$lte": 4}, {"$gte": 4}, {"$gte": 4, "$lte": 4}, {"$gt": 3}]


def check_lookups():
    with Cluster(router_count=1) as cluster:
        client = cluster.connect()
        parcels = client.ravelo.parcels
        client.admin.command("shardCollection", parcels.full_name, key={"_id": "hashed"})
        document = {"ascending": 1, "descending": 1, "weight": 4}
        parcels.insert_many(({"_id": key, **document} for key in range(DOCUMENT_COUNT)), False)
        directions = {"ascending": 1, "descending": -1}
        for field, direction in directions.items():
            options = {} if IS_CONTROL else {"global": True}
            parcels.create_index([(field, 1), ("weight", direction)], **options)
        # The router learns of the indexes from its first query.
        parcels.find_one({"ascending": 1})
        queries = [
            {field: 1, "weight": condition}
            for field, condition in itertools.product(directions, CONDITIONS)
        ]
        return "\n".join(
            f"{query} finds {count} of {DOCUMENT_COUNT} documents"
            for query in queries
            if (count := len(list(parcels.find(query)))) != DOCUMENT_COUNT
        )


run_case(check_lookups)
