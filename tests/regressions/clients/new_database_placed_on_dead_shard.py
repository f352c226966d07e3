"""A new database is placed on a shard that is down, and its collections then accept no insert.

Expected (T1): the first insert into a new database succeeds, since two shards serve. Got: code 262,
also after a drop of the collection. The control kills only one member of the shard. DELAY_S is the
time between the kills and the first insert.
"""

import os
import time

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import OperationFailure

DELAY_S = float(os.environ.get("DELAY_S", "5"))


def get_error(database, command):
    try:
        database.command({**command, "maxTimeMS": 2000})
    except OperationFailure as error:
        if error.code != 262:
            raise
        return error.details["errmsg"]
    return None


def case():
    with Cluster(shard_count=3, router_count=1) as cluster:
        client = cluster.connect()
        for member in cluster.wait_for_members("shard1")[: 1 if IS_CONTROL else 3]:
            cluster.kill_node(member)
        time.sleep(DELAY_S)
        for index in range(3):
            database = client[f"customer{index}"]
            insert = {"insert": "parcels", "documents": [{}]}
            if not get_error(database, insert):
                continue
            get_error(database, {"drop": "parcels"})
            if error := get_error(database, insert):
                return f"inserts into {database.name}.parcels fail, also after a drop: {error}"
    return None


run_case(case)
