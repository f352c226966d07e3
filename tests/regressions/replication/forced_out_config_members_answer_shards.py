"""Z5: after force-members of the config service, no shard asks its former members.

The config primary and a follower are cut off together, and force-members rebuilds the service from
the third member. Calls to the two then succeed again, but theirs do not, so they keep a primary.
Expected: a new global index is built, and serves look-ups.
Got: the shard asks the former primary for the ranges of the index, which that does not know. The
build succeeds without an entry, and look-ups miss every document.

--control leaves the two cut off. Requires root, unshare, ip and nft.
"""

from partitioned_router import enter_network_namespace

enter_network_namespace()

from fleet_support import FleetDeployment, cut_off  # noqa: E402
from harness import IS_CONTROL, run_case  # noqa: E402
from recovery_support import wait_for_replication  # noqa: E402


def create_index(database, field):
    index = {"key": {field: 1}, "name": field, "global": True, "unique": True}
    return database.command(
        "createIndexes", "parcels", indexes=[index], maxTimeMS=20_000, check=False
    )


def case():
    settings = {"balancer_enabled": False, "balancer_primary_interval_ms": 0}
    with FleetDeployment(shard_count=2, uses_groups=True, **settings) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "test.parcels", key={"_id": 1})
        client.test.parcels.insert_many({"_id": key, "a": key, "b": key} for key in range(20))
        assert create_index(client.test, "a")["ok"]

        primary, follower, survivor = deployment.wait_for_members("config")
        wait_for_replication(deployment, primary, survivor)
        cut_off([primary, follower])
        added = [deployment.start_member("config", f"config-{number}", "c") for number in (3, 4)]
        addresses = ",".join(f"{member.name}={member.address}" for member in added)
        deployment.run(
            "force-members", "config", "--keep", survivor.name, "--with", addresses, "--yes"
        )
        cut_off([primary, follower], allows_inbound=not IS_CONTROL)

        if not (reply := create_index(client.test, "b"))["ok"]:
            return f"createIndexes fails: {reply['errmsg']}"
        missing_keys = [key for key in range(20) if not client.test.parcels.find_one({"b": key})]
        return missing_keys and f"look-ups miss {missing_keys}"


run_case(case)
