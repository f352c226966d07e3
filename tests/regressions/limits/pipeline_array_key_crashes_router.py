"""An `aggregate` whose pipeline array has the keys "1", "0" and a first element that is no document
crashes the router.

Expected (E12): an error reply, as for any other pipeline element that is no document.
Got: SIGSEGV in DocumentView::count_fields from run_aggregate. The stage is found by the key "0",
but the first element, a string, is then read as a BSON document. `$currentOp` needs no role, so
every user can send this.
--control gives the same two elements the keys "0", "1".
"""

import struct

import bson
from harness import BASE_PORT, IS_CONTROL, Cluster, is_running, run_case
from node_monitor import send_command


def encode_document(elements):
    return struct.pack("<i", len(elements) + 5) + elements + b"\0"


def run_aggregate():
    with Cluster(shard_count=1, router_count=1) as cluster:
        router = cluster.get_node("router-0")
        first_key, second_key = (b"0", b"1") if IS_CONTROL else (b"1", b"0")
        text = b"\x02a\0\xff\xff\xff\x7f"  # Read as an element, this is a string of 2 GiB.
        pipeline = b"\x02" + first_key + b"\0" + struct.pack("<i", len(text) + 1) + text + b"\0"
        pipeline += b"\x03" + second_key + b"\0" + bson.encode({"$currentOp": {}})
        fields = bson.encode({"aggregate": 1, "cursor": {}, "$db": "admin"})[4:-1]
        try:
            print(
                send_command(
                    BASE_PORT,
                    encode_document(fields + b"\x04pipeline\0" + encode_document(pipeline)),
                ).get("errmsg")
            )
        except ConnectionError as error:
            print(error)
        try:
            send_command(BASE_PORT, {"ping": 1, "$db": "admin"})
        except OSError:
            with open(f"{cluster.directory}/logs/router-0.log") as log:
                return (
                    f"the router exited (is_running={is_running(router['pid'])}): "
                    f"{log.readlines()[-1][:300]}"
                )


run_case(run_aggregate)
