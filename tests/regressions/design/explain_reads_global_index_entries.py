"""A6: a user with only clusterAdmin reads documents' values through `explain` on a global index's
entries.

`find` shows config.globalIndex.* as empty, but `explain` with executionStats scans it on the
shards.
An expression that fails quotes the entry, which holds the index's later fields in hexadecimal.

--control sends the same queries as `find`.
"""

from harness import IS_CONTROL, run_case
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

SECRETS = [f"secret-{number}" for number in range(5)]


def case():
    with SecureCluster(shard_count=2, router_count=1) as cluster:
        cluster.create_user("operator", ("clusterAdmin", "admin"))
        with cluster.log_in_as_root() as root:
            root.admin.command("shardCollection", "shop.users", key={"_id": "hashed"})
            root.shop.users.create_index([("customer", 1), ("phone", 1)], **{"global": True})
            root.shop.users.insert_many(
                {"customer": number, "phone": secret} for number, secret in enumerate(SECRETS)
            )
        with cluster.log_in("operator") as client:
            try:
                client.shop.users.find_one()
                raise RuntimeError("clusterAdmin may run find")
            except OperationFailure as error:
                assert error.code == 13, error
            names = [entry["_id"] for entry in client.config.collections.find()]
            entry_collection = next(name for name in names if name.startswith("config.globalIndex"))
            entry_ids = []
            for _ in SECRETS:
                query = {
                    "find": entry_collection.removeprefix("config."),
                    "filter": {"_id": {"$nin": entry_ids}, "$expr": {"$toInt": "$_id"}},
                }
                command = query if IS_CONTROL else {"explain": query, "verbosity": "executionStats"}
                try:
                    client.config.command(command)
                except OperationFailure as error:
                    entry_ids += error.details["errmsg"].split('"')[1:2]
        leaks = [secret for secret in SECRETS if secret.encode().hex() in "".join(entry_ids)]
        if leaks:
            return f"a user with only clusterAdmin read {leaks} from the entries {entry_ids}"


run_case(case)
