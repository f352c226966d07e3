"""{dropDatabase: "staging"} drops the database that the command is sent to, whatever it names.

Expected (Q1, E9): an error and no change, as on MongoDB 7.0, which accepts only the value 1.
--control sends {dropDatabase: 1} to the named database. --reference PORT runs against a MongoDB on
that port instead.
"""

import sys

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure


def check_drop(client):
    for name in ("tracking", "staging"):
        client[name].parcels.replace_one({"_id": 1}, {}, upsert=True)
    try:
        if IS_CONTROL:
            client.staging.command("dropDatabase")
        else:
            client.tracking.command("dropDatabase", "staging")
    except OperationFailure as error:
        print(f"refused with code {error.code}: {error.details['errmsg']}")
    if client.tracking.parcels.find_one({"_id": 1}):
        return None
    return f"the database tracking was dropped; remaining: {client.list_database_names()}"


def case():
    if "--reference" in sys.argv:
        port = int(sys.argv[sys.argv.index("--reference") + 1])
        return check_drop(MongoClient("127.0.0.1", port, directConnection=True))
    with Cluster(shard_count=1, router_count=1, cache_bytes="64MiB") as cluster:
        return check_drop(cluster.connect())


run_case(case)
