"""B4, W4, E6: a write is applied, its collection is dropped, the config service is lost and
recovered, and the write is retried with the same lsid and txnNumber.

Expected: the retry applies nothing (code 175, or the first reply).
Got: the dropped document exists again.
--control does not lose the config service. --recreate-first creates the collection again before the
loss, which preserves the mark, so the retry is refused.
"""

import sys

from bson import Int64
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, format_shard, reboot_set, remove_data, restart_router


def case():
    with Deployment(1, 1, request_timeout_ms=4000) as deployment:
        client = deployment.connect()
        client.test.create_collection("parcels")
        session = client.start_session()
        command = {"insert": "parcels", "documents": [{"_id": "dropped"}], "txnNumber": Int64(1)}
        assert client.test.command(command, session=session)["n"] == 1
        client.test.parcels.drop()
        if "--recreate-first" in sys.argv:
            client.test.create_collection("parcels")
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


run_case(case)
