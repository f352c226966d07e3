"""Concurrent grantRolesToUser or revokeRolesFromUser commands on one user fail with 117, and the
revoked roles stay.

Expected (Q1, E4): all succeed, as in MongoDB. The manual gives 117 only for moves.
--control runs the commands in turn. --reference PORT runs against a MongoDB on that port instead.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, run_case
from pymongo import MongoClient
from pymongo.errors import OperationFailure


def check_revocations(client):
    roles = [{"role": "read", "db": f"tenant{index}"} for index in range(32)]
    client.admin.command("createUser", "reporter", pwd="password", roles=roles)

    def revoke_role(role):
        try:
            client.admin.command("revokeRolesFromUser", "reporter", roles=[role])
        except OperationFailure as error:
            return error.code
        return None

    with ThreadPoolExecutor(1 if IS_CONTROL else 4) as executor:
        codes = [code for code in executor.map(revoke_role, roles) if code]
    remaining_roles = client.admin.command("usersInfo", "reporter")["users"][0]["roles"]
    client.admin.command("dropUser", "reporter")
    return (
        f"{len(codes)} of 32 revocations failed with {set(codes)}; "
        f"{len(remaining_roles)} roles remain"
        if codes
        else None
    )


def run_check():
    if "--reference" in sys.argv:
        return check_revocations(
            MongoClient("127.0.0.1", int(sys.argv[sys.argv.index("--reference") + 1]))
        )
    with Cluster(shard_count=1, router_count=1) as cluster:
        return check_revocations(cluster.connect())


run_case(run_check)
