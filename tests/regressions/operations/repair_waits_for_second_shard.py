"""After a power cut, a healthy shard serves nothing while the two other shards are down.

With shard1 and shard2 down, an insert into a new collection times out, as documented. shard0 keeps
serving its other collections. Then shard0 has a power cut, and restarts on its current disks.

Expected (T1): shard0 serves again, since it and the config service are healthy.
Got: every request to shard0 fails with code 262 until a second shard returns.
--control omits the insert into the new collection.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, reboot_set


def case():
    with Deployment(3, 1, request_timeout_ms=3000, balancer_enabled=False) as deployment:
        client = deployment.connect(retryReads=False, retryWrites=False)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.app.parcels.insert_one({"_id": 1})
        for member in deployment.sets["shard1"] + deployment.sets["shard2"]:
            member.stop()
        if not IS_CONTROL:
            call_or_none("insert", lambda: client.app.audit.insert_one({}))
        assert client.app.parcels.find_one()
        reboot_set(deployment, "shard0")
        deployment.wait_for_members("shard0")
        for _ in range(4):
            if call_or_none("read", client.app.parcels.find_one):
                return None
        logs = "".join(member.read_log() for member in deployment.sets["shard0"])
        print([line for line in logs.splitlines() if "shard_unconfirmed" in line][-1:])
        return "shard0 and the config service are healthy, but app.parcels is not served"


run_case(case)
