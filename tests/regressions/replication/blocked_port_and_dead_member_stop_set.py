"""A set does not serve while one member is dead and another accepts no inbound traffic.

Steps: in a private network namespace, drop every packet that is addressed to the listen port of one
follower. Then kill the primary.

Expected (T1): a majority runs, and the blocked member can connect to the third, so writes continue.
Got: no write succeeds until the rule is removed or the dead member returns.
--control blocks no port. Requires root, unshare, ip and nft.
"""

from harness import IS_CONTROL, Cluster, run_case
from partitioned_router import enter_network_namespace, run_nft
from recovery_support import call_or_none

MAX_STALL_S = 15


def case():
    with Cluster(shard_count=1, router_count=1) as cluster:
        collection = cluster.connect(timeoutMS=MAX_STALL_S * 1000).test.parcels
        collection.insert_one({})
        primary, blocked, _ = cluster.wait_for_members("shard0")
        if not IS_CONTROL:
            run_nft(
                "add table ip faults\n"
                "add chain ip faults drops { type filter hook input priority 0; }\n"
                f"add rule ip faults drops tcp dport {blocked['port']} drop"
            )
        collection.insert_one({})
        cluster.kill_node(primary)
        if not call_or_none("insert", lambda: collection.insert_one({})):
            run_nft("flush ruleset")
            collection.insert_one({})
            return f"an insert failed after {MAX_STALL_S} s, and one succeeded without the rule"


enter_network_namespace()
run_case(case)
