"""Z5: a member that force-members has removed "is retired as soon as it reaches the config
service", and only "a router that reaches only them" can write to two of them (zones.md, "Lose two
zones"). A look-up through a global index finds every acknowledged write (global_indexes.md).

All documents are on shard1, and the entries of their unique global index on both shards. The
primary and a follower of shard0 are cut off together. force-members rebuilds shard0 from the third
member, and nothing is lost. The network then heals completely. 2 s later a client inserts through
the router, which has the new list and reaches every node.

Expected: the look-ups find the inserts, and their keys stay unique.
Got: the two former members serve for up to 10 s more, and shard1 stores the index entries on them.
The look-ups miss acknowledged documents for good, and their unique keys can be inserted again.

With --inbound, only the calls to the two succeed again, so they cannot learn of their removal.
--control inserts only after both former members have been retired. Requires root, unshare, ip and
nft.
"""

import sys
import time

from partitioned_router import enter_network_namespace, run_nft

enter_network_namespace()

from fleet_support import FleetDeployment, cut_off, list_events  # noqa: E402
from harness import IS_CONTROL, run_case, wait_until  # noqa: E402
from pymongo.errors import DuplicateKeyError  # noqa: E402

INSERT_COUNT, TRIAL_COUNT = 20, 3


def run_trial():
    with FleetDeployment(shard_count=2, uses_groups=True, balancer_enabled=False) as deployment:
        client = deployment.connect()
        parcels = client.test.parcels
        client.admin.command("enableSharding", "test", primaryShard="shard1")
        client.admin.command("shardCollection", "test.parcels", key={"_id": 1})
        index = {"key": {"reference": 1}, "name": "reference", "global": True, "unique": True}
        client.test.command("createIndexes", "parcels", indexes=[index])
        for key in range(INSERT_COUNT):
            parcels.insert_one({"_id": f"early-{key}", "reference": f"early-{key}"})

        *former_members, survivor = deployment.wait_for_members("shard0")
        time.sleep(1)
        cut_off(former_members)
        added = [deployment.start_member("shard0", f"shard0-{number}", "c") for number in (3, 4)]
        addresses = ",".join(f"{member.name}={member.address}" for member in added)
        deployment.run(
            "force-members", "shard0", "--keep", survivor.name, "--with", addresses, "--yes"
        )
        if "--inbound" in sys.argv:
            cut_off(former_members, allows_inbound=True)
        else:
            run_nft("flush ruleset")
        heal_time = time.monotonic()

        def wait_for_retirement():
            for member in former_members:
                wait_until(
                    lambda: list_events(member, "member_retired"), f"{member.name} to retire"
                )

        wait_for_retirement() if IS_CONTROL else time.sleep(2)
        for key in range(INSERT_COUNT):
            parcels.insert_one({"_id": key, "reference": key})
        run_nft("flush ruleset")
        wait_for_retirement()
        print(f"both were retired {time.monotonic() - heal_time:.1f} s after the network healed")

        assert parcels.count_documents({}) == 2 * INSERT_COUNT
        missing_keys = [
            key for key in range(INSERT_COUNT) if not parcels.find_one({"reference": key})
        ]
        if not missing_keys:
            return None
        try:
            parcels.insert_one({"_id": "second", "reference": missing_keys[0]})
            outcome = "accepted"
        except DuplicateKeyError:
            outcome = "refused"
        return f"look-ups miss the references {missing_keys}, and a duplicate of one was {outcome}"


def case():
    return next(filter(None, (run_trial() for _ in range(TRIAL_COUNT))), None)


run_case(case)
