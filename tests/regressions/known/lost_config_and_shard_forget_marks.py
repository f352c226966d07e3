"""An insert is retried across a drop, after the loss of the config service and of the only shard
that held the collection.

Expected: the retry applies nothing.
Got: the dropped document exists again.
--control loses only the config service.
"""

from bson import Int64
from deployment import Deployment
from harness import IS_CONTROL, run_case
from recovery_support import call_or_none, format_shard, reboot_set, remove_data, restart_router


def check_retry():
    with Deployment(shard_count=2) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "ravelo", primaryShard="shard1")
        session = client.start_session()
        command = {"insert": "parcels", "documents": [{"_id": "dropped"}], "txnNumber": Int64(10)}
        client.ravelo.command(command, session=session)
        client.ravelo.parcels.drop()

        arguments = ["--shard", format_shard(deployment, "shard0")]
        if IS_CONTROL:
            arguments += ["--shard", format_shard(deployment, "shard1")]
        else:
            arguments += ["--discard", "shard1"]
            for member in deployment.sets.pop("shard1"):
                member.stop()
        reboot_set(deployment, "config", remove_data)
        deployment.wait_for_members("config")
        deployment.run("recover-config", "--yes", *arguments)
        restart_router(deployment).admin.command("ping")
        # The read absorbs the error of the connection that the restart closed.
        client.ravelo.parcels.find_one()
        call_or_none("retry", lambda: client.ravelo.command(command, session=session))
        documents = list(client.ravelo.parcels.find())
        return documents and f"the retry was applied a second time: {documents}"


run_case(check_retry)
