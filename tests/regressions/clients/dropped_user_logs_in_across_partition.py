"""dropUser succeeds during one partition, and the user keeps writing on its other side.

router-0 and the config members are cut off from router-1 and the shard.
Expected: dropUser fails with code 262 and names the shard. Once the shard reaches the config
members it is acknowledged, and router-1, which is still cut off from them, at once refuses the
user's open connection and new logins, and serves another user.
--control omits the partition. Needs root, unshare, ip and nft.
"""

from deployment import SecureDeployment
from harness import IS_CONTROL, run_case
from partitioned_router import enter_network_namespace, run_nft
from pymongo.errors import OperationFailure
from recovery_support import repeat_drop_user, try_drop_user

UNAUTHORIZED, AUTHENTICATION_FAILED = 13, 18


def set_partition(left_nodes, right_nodes):
    """A node's group id equals its port."""
    left, right = (
        "{ " + ", ".join(str(node.port) for node in nodes) + " }"
        for nodes in (left_nodes, right_nodes)
    )
    if not IS_CONTROL:
        run_nft(
            "add table ip faults\n"
            "add chain ip faults drops { type filter hook output priority 0; }\n"
            "flush chain ip faults drops\n"
            f"add rule ip faults drops meta skgid {left} tcp dport {right} drop\n"
            f"add rule ip faults drops meta skgid {right} tcp dport {left} drop"
        )


def check_access():
    with SecureDeployment(1, 2, uses_groups=True, request_timeout_ms=3000) as deployment:

        def connect_user(name):
            return deployment.connect(1, username=name, password="secret", authSource="app").app

        database = deployment.connect(0).app
        for name in ("contractor", "clerk"):
            database.command("createUser", name, pwd="secret", roles=["readWrite"])
        contractor, clerk = connect_user("contractor"), connect_user("clerk")
        contractor.parcels.insert_one({"_id": "before"})
        config_side = [deployment.routers[0], *deployment.sets["config"]]
        set_partition(config_side, [deployment.routers[1], *deployment.sets["shard0"]])
        if not try_drop_user(database, "contractor", "shard0"):
            set_partition(config_side, [deployment.routers[1]])
            repeat_drop_user(database, "contractor", "shard0")
        for user, code in (
            (contractor, UNAUTHORIZED),
            (connect_user("contractor"), AUTHENTICATION_FAILED),
        ):
            try:
                user.parcels.delete_one({"_id": "before"})
                return "after an acknowledged dropUser, the user deleted a document"
            except OperationFailure as error:
                assert error.code == code, error
        return not clerk.parcels.find_one({"_id": "before"}) and "the document is gone"


enter_network_namespace()
run_case(check_access)
