"""G4, G5, R2: dropIndexes of a global index while a shard without any of the documents is down.

Before the command, only the values that this shard indexes fail, as documented.
Expected: the drop is online, so the inserts and look-ups that succeeded before it still do.
Got: listIndexes no longer shows the index, and every insert and look-up of the field fails with
code 262 until the shard returns. The errors do not name the shard.
--control omits dropIndexes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo.errors import PyMongoError

VALUES = range(24)
TIMEOUT_MS = 3000


def run_command(database, command):
    """Returns the error's text, or None."""
    try:
        reply = database.command({**command, "maxTimeMS": TIMEOUT_MS})
    except PyMongoError as error:
        return str(error).partition(", full error")[0]
    return str(reply["writeErrors"]) if reply.get("writeErrors") else None


def collect_errors(database, first_id):
    commands = {}
    for value in VALUES:
        document = {"_id": first_id + value, "customer": value}
        commands["insert", value] = {"insert": "parcels", "documents": [document]}
        commands["find", value] = {"find": "parcels", "filter": {"customer": value}}
    with ThreadPoolExecutor(len(commands)) as pool:
        errors = pool.map(lambda command: run_command(database, command), commands.values())
        return dict(zip(commands, errors, strict=False))


def check_drop():
    with Cluster(shard_count=3, router_count=1) as cluster:
        client = cluster.connect(retryWrites=False, retryReads=False)
        database = client.ravelo
        client.admin.command("balancerStop")
        client.admin.command("shardCollection", "ravelo.parcels", key={"_id": 1})
        owner = client.config.chunks.find_one()["shard"]
        database.parcels.create_index("customer", name="customer", **{"global": True})
        assert not any(collect_errors(database, 0).values())
        stopped_shard = "shard1" if owner != "shard1" else "shard2"
        for node in cluster.wait_for_members(stopped_shard):
            cluster.kill_node(node)
        served = [key for key, error in collect_errors(database, 100).items() if error is None]
        assert served, "no request succeeds before the drop"
        if not IS_CONTROL:
            print(
                "dropIndexes:",
                run_command(database, {"dropIndexes": "parcels", "index": "customer"}),
            )
        time.sleep(15)
        print("indexes:", list(database.parcels.index_information()))
        errors = collect_errors(database, 200)
        failed = [key for key in served if errors[key]]
        if not failed:
            return None
        return (
            f"{len(failed)} of the {len(served)} requests that succeeded without "
            f"{stopped_shard} fail "
            f"after dropIndexes; {sum(map(bool, errors.values()))} of all {len(errors)}: "
            f"{errors[failed[0]]}"
        )


run_case(check_drop)
