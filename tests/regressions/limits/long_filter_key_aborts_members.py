"""One `update` whose filter has a very long `_id` aborts the primary of a shard, and then its
successor.

The message has 26 MB, below the limit of 48 MB. The `_id` is a string of zero bytes, which take two
bytes each in a key, and the update is invalid, so that its error is stored in a retry record.
Expected (E12, L2, L3): an error reply, and no node exits.
Got: the record holds the unshortened key twice, 104 MB, and `CHECK(position.ok())` in
WriteBatch::append_staged aborts the primary. The router repeats the statement on the next primary,
so the shard loses its majority.
--control sends the same statement with an `_id` of 26 kB.
"""

import time

from harness import BASE_PORT, IS_CONTROL, Cluster, is_running, run_case
from node_monitor import send_command


def run_update():
    with Cluster(shard_count=1, router_count=1) as cluster:
        cluster.connect().freight.shipments.insert_one({"_id": 1})
        members = cluster.wait_for_members("shard0")
        statement = {
            "q": {"_id": "\0" * (26_000 if IS_CONTROL else 26_000_000)},
            "u": {"$unknownModifier": {"a": 1}},
        }
        # An attempt can also end in an election, because it blocks the primary's loop.
        for _ in range(4):
            try:
                reply = send_command(
                    BASE_PORT, {"update": "shipments", "updates": [statement], "$db": "freight"}
                )
                print(str(reply.get("errmsg") or reply.get("writeErrors"))[:120])
            except OSError as error:
                print(error)
            time.sleep(1)
            if names := [member["name"] for member in members if not is_running(member["pid"])]:
                with open(f"{cluster.directory}/logs/{names[0]}.log") as log:
                    return f"{names} exited: {[line for line in log if 'check failed' in line]}"


run_case(run_update)
