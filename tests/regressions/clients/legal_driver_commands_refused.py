"""Two commands that MongoDB 7.0 accepts are refused: collMod under apiStrict, and an index with the
C driver's dropDups.

--control omits apiStrict and dropDups. --reference PORT runs against a MongoDB on that port
instead.
"""

import sys

from harness import BASE_PORT, IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from pymongo.server_api import ServerApi


def check_commands(port):
    database = MongoClient("127.0.0.1", port).freight
    strict_database = MongoClient(
        "127.0.0.1", port, server_api=ServerApi("1", strict=not IS_CONTROL)
    ).freight
    database.scans.drop()
    database.scans.create_index("time", expireAfterSeconds=60)
    commands = [
        lambda: strict_database.command(
            "collMod", "scans", index={"name": "time_1", "expireAfterSeconds": 120}
        ),
        lambda: database.scans.create_index("hub", **({} if IS_CONTROL else {"dropDups": True})),
    ]
    errors = []
    for command in commands:
        try:
            command()
        except OperationFailure as error:
            errors.append(f"{error.code}: {error.details['errmsg']}")
    return "; ".join(errors) or None


def run_check():
    if "--reference" in sys.argv:
        return check_commands(int(sys.argv[sys.argv.index("--reference") + 1]))
    with Cluster(shard_count=1, router_count=1):
        return check_commands(BASE_PORT)


run_case(run_check)
