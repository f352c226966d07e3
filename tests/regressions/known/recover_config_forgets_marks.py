"""After recover-config, a write that is retried across a drop applies again if no shard holds its
session's mark.

removed: the collection's shard is removed after the drop.
upgraded: commit 69cc460 ran the drop, and purged the marks on the shard.

Expected: the retry applies nothing.
Got: the dropped document exists again.
--control does not lose the config service.
"""

import os
import sys
import time

from bson import Int64
from deployment import Deployment
from harness import IS_CONTROL, WAYBILL, run_case, wait_until
from recovery_support import call_or_none, format_shard, reboot_set, remove_data, restart_router

IS_UPGRADE = "upgraded" in sys.argv


def remove_shard(deployment, client):
    wait_until(
        lambda: client.admin.command("removeShard", "shard1")["state"] == "completed", "the removal"
    )
    for member in deployment.sets.pop("shard1"):
        member.stop()


def upgrade_members(deployment):
    deployment.binary = WAYBILL
    for set_name, members in deployment.sets.items():
        for member in members:
            member.stop()
            member.start()
            deployment.wait_for_members(set_name)


def case():
    binary = os.environ["WAYBILL_PREVIOUS"] if IS_UPGRADE else WAYBILL
    with Deployment(1 if IS_UPGRADE else 2, 1, binary=binary) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "test", primaryShard=deployment.shard_names[-1])
        session = client.start_session()
        command = {"insert": "parcels", "documents": [{"_id": "dropped"}], "txnNumber": Int64(1)}
        assert client.test.command(command, session=session)["n"] == 1
        client.test.parcels.drop()
        time.sleep(0.5)
        if IS_UPGRADE:
            upgrade_members(deployment)
        else:
            remove_shard(deployment, client)
        time.sleep(3)
        if not IS_CONTROL:
            reboot_set(deployment, "config", remove_data)
            deployment.wait_for_members("config")
            deployment.run("recover-config", "--yes", "--shard", format_shard(deployment, "shard0"))
        # The read absorbs the error of the connection that the restart closed.
        restart_router(deployment).admin.command("ping")
        client.test.parcels.find_one()
        call_or_none("retry", lambda: client.test.command(command, session=session))
        if documents := list(client.test.parcels.find()):
            return f"the retry was applied a second time: {documents}"
    return None


run_case(case)
