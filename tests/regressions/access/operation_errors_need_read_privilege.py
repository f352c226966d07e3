"""A6: the error of an operation on documents quotes them only to a user who may read them.

Triggers: shardCollection and builds of local and global indexes fail on a document, for a user with
clusterAdmin and dbAdmin. A reader must still get the value, and both users the same code.
"""

from harness import run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

SECRET = "secret-value"


def make_index_command(collection_name, key, **options):
    return {"createIndexes": collection_name, "indexes": [{"key": key, "name": "i", **options}]}


COMMANDS = [
    ("shop", make_index_command("plain", {"place": "2dsphere"})),
    ("shop", make_index_command("plain", {"token": 1}, unique=True)),
    ("shop", make_index_command("sharded", {"token": 1}, unique=True, **{"global": True})),
    ("admin", {"shardCollection": "shop.plain", "key": {"token": 1}, "unique": True}),
]


def get_error(client, database_name, command):
    try:
        client[database_name].command(command)
    except OperationFailure as error:
        return error
    raise RuntimeError(f"{command} succeeded")


def check_operation_errors():
    with SecureCluster(shard_count=1, router_count=1) as cluster:
        cluster.create_user("operator", ("clusterAdmin", "admin"), ("dbAdmin", "shop"))
        root, operator = cluster.log_in_as_root(), cluster.log_in("operator")
        root.admin.command("shardCollection", "shop.sharded", key={"_id": 1})
        for name in ("plain", "sharded"):
            root.shop[name].insert_many({"token": SECRET, "place": SECRET} for _ in range(2))
        violations = []
        for arguments in COMMANDS:
            full_error, error = get_error(root, *arguments), get_error(operator, *arguments)
            if SECRET in str(error.details) or error.code != full_error.code:
                violations.append(f"the operator got {error.details}")
            if SECRET not in full_error.details["errmsg"]:
                violations.append(f"root got {full_error.details}")
        # An error that the catalog alone explains keeps its message.
        error = get_error(operator, "shop", {"dropIndexes": "plain", "index": "absent"})
        if "absent" not in error.details["errmsg"]:
            violations.append(f"the operator got {error.details}")
        return "; ".join(violations)


run_case(check_operation_errors)
