"""After recover-config, a write that is retried across a drop applies again if no shard holds its
session's mark.

removed: the collection's shard is removed after the drop.
upgraded: commit 69cc460 ran the drop, and purged the marks on the shard.

Expected: the retry applies nothing.
Got: the dropped document exists again.
--control does not lose the config service.
"""

import sys
import time
import uuid

from bson import Binary, Int64
from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, format_shard, reboot_set, remove_data, restart_router
from saved_state import SavedDeployment

IS_UPGRADE = "upgraded" in sys.argv
SESSION_ID = {"id": Binary.from_uuid(uuid.UUID(int=1, version=4))}


def remove_shard(deployment, client):
    wait_until(
        lambda: client.admin.command("removeShard", "shard1")["state"] == "completed", "the removal"
    )
    for member in deployment.sets.pop("shard1"):
        member.stop()


def send_insert(client):
    session = client.start_session()
    session._materialize()
    session._server_session.session_id = SESSION_ID
    command = {"insert": "parcels", "documents": [{"_id": "dropped"}], "txnNumber": Int64(1)}
    return client.test.command(command, session=session)


def insert_and_drop(deployment):
    client = deployment.connect()
    client.admin.command("enableSharding", "test", primaryShard=deployment.shard_names[-1])
    assert send_insert(client)["n"] == 1
    client.test.parcels.drop()
    time.sleep(0.5)


def case():
    with (
        SavedDeployment("purged_marks", "69cc460", insert_and_drop)
        if IS_UPGRADE
        else Deployment(2, 1)
    ) as deployment:
        client = deployment.connect()
        if IS_UPGRADE:
            deployment.start_nodes()
            for set_name in deployment.sets:
                deployment.wait_for_members(set_name)
        else:
            insert_and_drop(deployment)
            remove_shard(deployment, client)
        time.sleep(3)
        if not IS_CONTROL:
            reboot_set(deployment, "config", remove_data)
            deployment.wait_for_members("config")
            deployment.run("recover-config", "--yes", "--shard", format_shard(deployment, "shard0"))
        # The read absorbs the error of the connection that the restart closed.
        restart_router(deployment).admin.command("ping")
        client.test.parcels.find_one()
        call_or_none("retry", lambda: send_insert(client))
        if documents := list(client.test.parcels.find()):
            return f"the retry was applied a second time: {documents}"
    return None


run_case(case)
