"""A10: after dropUser has succeeded, listings are refused at once.

Trigger: a clusterAdmin is dropped through one router, and at once sends one command to another.
"""

from harness import run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

COMMANDS = [{"getShardVersion": "app.items"}, {"clusterStatus": 1}]
ROUND_COUNT = 3


def check_listings():
    with SecureCluster(shard_count=1, router_count=2) as cluster:
        root = cluster.log_in_as_root()
        root.admin.command("shardCollection", "app.items", key={"_id": 1})
        answered_commands = []
        for command in COMMANDS * ROUND_COUNT:
            cluster.create_user("operator", ("clusterAdmin", "admin"))
            with cluster.log_in("operator", router_index=1) as client:
                client.admin.command(command)
                root.admin.command("dropUser", "operator")
                try:
                    client.admin.command(command)
                    answered_commands.append(command)
                except OperationFailure as error:
                    assert error.code == 13, error
        return answered_commands and f"a dropped user ran {answered_commands}"


run_case(check_listings)
