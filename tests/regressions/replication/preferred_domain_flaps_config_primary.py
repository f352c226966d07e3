"""R20, Z2 (scale.md, "Primaries": the wait doubles with each recent transfer): the primaries settle
when the preferred failure domain cannot serve, and a spare replaces a dead member.

primary_domains is "a". The router cannot connect to the members of zone a, which all other nodes
reach. A client writes, and lists the collections twice a second. A member of shard0 in zone c has
died, and a spare is free. The timers are a fifth of their defaults or less, and keep their order:
balancer_primary_interval_ms=1000, dead_member_timeout_ms=30000.

Expected: the transfers to zone a become rarer, and the spare replaces the dead member.
Got: the config primary moves to zone a and hands over again every 5 s without end. Each new config
primary has forgotten all backoffs and the member's absence, so the member is never replaced.

--control does not set primary_domains. Requires root, unshare, ip and nft.
"""

import threading
import time

from partitioned_router import enter_network_namespace, run_nft

enter_network_namespace()

from fleet_support import FleetDeployment, can_write, holds_within, list_events  # noqa: E402
from harness import IS_CONTROL, run_case  # noqa: E402
from pymongo.errors import PyMongoError  # noqa: E402

TIMEOUT_S = 30


def run_client(database):
    while True:
        can_write(database.parcels)
        try:
            database.list_collection_names()
        except PyMongoError:
            pass
        time.sleep(0.5)


def case():
    with FleetDeployment(
        shard_count=2,
        uses_groups=True,
        primary_domains="" if IS_CONTROL else "a",
        balancer_primary_interval_ms=1000,
        dead_member_timeout_ms=TIMEOUT_S * 1000,
    ) as deployment:
        client = deployment.connect()
        client.admin.command("enableSharding", "test", primaryShard="shard1")
        client.test.parcels.insert_one({})
        deployment.start_spare("spare-0", "c")
        ports = ", ".join(str(members[0].port) for members in deployment.sets.values())
        run_nft(
            "add table ip faults\n"
            "add chain ip faults drops { type filter hook output priority 0; }\n"
            f"add rule ip faults drops meta skgid {deployment.routers[0].port} "
            f"tcp dport {{ {ports} }} drop"
        )
        threading.Thread(target=run_client, args=(client.test,), daemon=True).start()
        deployment.sets["shard0"][2].stop()
        is_replaced = holds_within(
            lambda: time.sleep(1) or "spare-0" in deployment.get_states("shard0"), 4 * TIMEOUT_S
        )
        election_counts = {
            name: sum(len(list_events(member, "election_won")) for member in members)
            for name, members in deployment.sets.items()
        }
        print(f"elections: {election_counts}")
        if is_replaced:
            return None
        return f"shard0-2 is not replaced after {4 * TIMEOUT_S} s; elections: {election_counts}"


run_case(case)
