"""S2, S7, S8: during an upgrade, a token from within a power cut fails on another router.

Usage: previous_token_fails_after_power_cut.py [previous-primary] [--control]

Steps: router-0 runs this release, and router-1 runs WAYBILL_PREVIOUS. shard0 has a power cut while
shard1 takes an insert. Both routers return that event, and each gets both tokens.
previous-primary: the routers read it from a member of WAYBILL_PREVIOUS, which is then upgraded.
Expected: the streams resume, because every log holds its whole history.
Got: code 286 on router-0, and code 260 on router-1.
--control restarts shard0 without a reboot.
"""

import os
import sys
import time

from deployment import UpgradedDeployment
from harness import IS_CONTROL, WAYBILL, run_case
from pymongo.errors import OperationFailure

HAS_PREVIOUS_PRIMARY = "previous-primary" in sys.argv


def find_resume_error(client, token):
    """Returns the error code, or None if the stream returns the last insert."""
    try:
        with client.watch(resume_after=token) as stream:
            assert stream.next()["documentKey"]["_id"] == "after"
    except OperationFailure as error:
        print(error.details["errmsg"])
        return error.code
    return None


def restart_node(deployment, node, binary):
    node.stop()
    deployment.binary = binary
    node.start()
    deployment.binary = WAYBILL


def check_resume():
    previous_binary = os.environ["WAYBILL_PREVIOUS"]
    with UpgradedDeployment(shard_count=2, router_count=2) as deployment:
        restart_node(deployment, deployment.routers[1], previous_binary)
        clients = [deployment.connect(index, timeoutMS=20000) for index in range(2)]
        for name in deployment.shard_names:
            clients[0].admin.command("enableSharding", name, primaryShard=name)
            clients[0][name].parcels.insert_one({"_id": "first"})
        streams = [client.watch() for client in clients]
        for member in deployment.sets["shard0"]:
            member.stop()
        time.sleep(2.5)
        clients[0].shard1.parcels.insert_one({"_id": "during the outage"})
        time.sleep(1.5)
        for member in deployment.sets["shard0"]:
            if not IS_CONTROL:
                member.remove_marker()
            member.start()
        deployment.wait_for_members("shard0")
        restarted_members = deployment.sets["shard0"] if HAS_PREVIOUS_PRIMARY else []
        for member in restarted_members:
            restart_node(deployment, member, previous_binary)
            deployment.wait_for_members("shard0")
        tokens = [stream.next()["_id"] for stream in streams]
        for member in restarted_members:
            restart_node(deployment, member, WAYBILL)
            deployment.wait_for_members("shard0")
        clients[0].shard0.parcels.insert_one({"_id": "after"})
        codes = [[find_resume_error(client, token) for token in tokens] for client in clients]
        if codes != [[None, None], [None, None]]:
            return f"the error codes by router and token are {codes}"


run_case(check_resume)
