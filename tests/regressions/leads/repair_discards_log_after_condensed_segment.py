"""D4, D5: a member whose store does not open replaces it with a lagging follower's state that its
log cannot continue, and discards the log. Acknowledged writes that it held are then gone.

Trigger: a follower is down during a move, whose segments the other members condense. The primary
then loses its disk, and the third member starts with a MANIFEST that is unreadable for 8 s.
Expected: once the damage has ended, the set has every document.
--control omits the move. --late-follower keeps the move, and starts the follower after the damage,
which shows that the member recovers if it waits. With --damaged-log there is no move, and the gap
in the log is a corrupt entry that the store has applied.
"""

import glob
import os
import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import accept_lost_entries, wait_for_replication

DAMAGE_S = 8
DAMAGES_LOG = "--damaged-log" in sys.argv
MOVES_RANGE = not IS_CONTROL and not DAMAGES_LOG
LABEL = b"the first entry that the lagging follower lacks"


def insert_orders(database, first_key):
    for start in range(first_key, first_key + 500, 50):
        keys = range(start, start + 50)
        database.orders.insert_many({"_id": key, "label": os.urandom(3000)} for key in keys)


def invert_byte(path, offset=20):
    with open(path, "r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 0xFF]))


def damage_label(log_directory):
    for path in sorted(glob.glob(f"{log_directory}/*.segment"))[:-1]:
        with open(path, "rb") as file:
            offset = file.read().find(LABEL)
        if offset >= 0:
            return invert_byte(path, offset)
    raise RuntimeError("no complete segment has the label")


def check_repair():
    with Deployment(2, 1, balancer_enabled=False, log_window_bytes="16MiB") as deployment:
        client = deployment.connect()
        for name, shard in (("orders", "shard0"), ("labels", "shard1")):
            client.admin.command("shardCollection", f"app.{name}", key={"_id": 1})
            client.admin.command("moveChunk", f"app.{name}", find={"_id": 0}, to=shard)
        client.app.labels.insert_many(
            {"_id": key, "image": os.urandom(4000)} for key in range(8000)
        )
        primary, member, lagging = deployment.wait_for_members("shard0")
        insert_orders(client.app, 0)
        wait_for_replication(deployment, primary, lagging)
        lagging.stop(signal.SIGTERM)
        client.app.orders.update_one({"_id": 0}, {"$set": {"label": LABEL}})
        insert_orders(client.app, 500)
        if MOVES_RANGE:
            client.admin.command("moveChunk", "app.labels", find={"_id": 0}, to="shard0")
        insert_orders(client.app, 1000)
        log_directory = f"{member.data_directory}/replication/log*"
        wait_until(
            lambda: not MOVES_RANGE or len(glob.glob(f"{log_directory}/*.condensed")) > 3,
            "condensing",
        )
        time.sleep(3)

        primary.stop()
        # SIGTERM writes the store back, so it does not need the damaged entry.
        member.stop(signal.SIGTERM if DAMAGES_LOG else signal.SIGKILL)
        if DAMAGES_LOG:
            damage_label(log_directory)
        (manifest,) = glob.glob(f"{member.data_directory}/store/*/MANIFEST*")
        invert_byte(manifest)
        if "--late-follower" not in sys.argv:
            lagging.start()
        member.start()
        time.sleep(DAMAGE_S)
        if os.path.exists(manifest):
            invert_byte(manifest)
        if not lagging.is_running():
            wait_until(
                lambda: deployment.get_status()[member.name].get("applied_index"), "the store"
            )
            lagging.start()
        primary.remove_marker()
        primary.remove_data()
        primary.start()
        accept_lost_entries(deployment, "shard0")
        wait_until(lambda: client.app.command("count", "orders", check=False)["ok"], "a count")
        count = client.app.orders.count_documents({})
        events = [line for line in member.read_log().splitlines() if "log_damaged" in line]
        return None if count == 1500 else f"{count} of 1500 orders remain; {events}"


run_case(check_repair)
