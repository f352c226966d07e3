"""One of three shards is removed while a second is down, so only the third witnesses that and the
later changes. The config members then return on copies from before the removal's end, while the
witness is down and the other two shards are up.

Expected: an acknowledged insert is read, or the read fails.
Got: the two shards confirm the old catalog, and the read finds no document.
--control reboots the config members on their current disks.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from pymongo.errors import OperationFailure
from recovery_support import call_or_none, reboot_set, restart_router, restore_data, save_data

ATTEMPT_COUNT = 5


def stop_set(deployment, set_name):
    for member in deployment.sets[set_name]:
        member.stop()


def start_set(deployment, set_name):
    for member in deployment.sets[set_name]:
        member.start()


def try_command(database, command):
    """Returns the reply, or None after ATTEMPT_COUNT failures."""
    for _ in range(ATTEMPT_COUNT):
        try:
            return database.command(command)
        except OperationFailure as error:
            print(f"{command}: {error}")
    return None


def check_removal():
    with Deployment(3, 1, request_timeout_ms=2000, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "test", primaryShard="shard0")
        client.test.first.insert_one({})
        assert client.admin.command("removeShard", "shard2")["state"] == "started"
        reboot_set(deployment, "config", save_data)
        wait_until(lambda: call_or_none("list", client.test.list_collection_names), "the catalog")
        stop_set(deployment, "shard1")
        stop_set(deployment, "shard2")
        removal = try_command(client.admin, {"removeShard": "shard2"})
        print(removal)
        if not removal or not try_command(client.test, {"insert": "parcels", "documents": [{}]}):
            return None
        stop_set(deployment, "shard0")
        reboot_set(deployment, "config", (lambda member: None) if IS_CONTROL else restore_data)
        start_set(deployment, "shard1")
        start_set(deployment, "shard2")
        reply = try_command(restart_router(deployment).test, {"find": "parcels"})
        if reply and not reply["cursor"]["firstBatch"]:
            return "the acknowledged insert is not found"
        return None


run_case(check_removal)
