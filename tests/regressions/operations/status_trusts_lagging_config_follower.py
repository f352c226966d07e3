"""O8: `cluster status` reports that a healthy cluster has no shard.

Trigger: a config follower has not applied the first addShard. --control does not cut it off.
"""

from deployment import Deployment
from harness import IS_CONTROL, run_case
from partitioned_router import enter_network_namespace, run_nft
from recovery_support import start_unregistered_shard


def check_status():
    with Deployment(shard_count=0, uses_groups=True) as deployment:
        primary, *followers = deployment.wait_for_members("config")
        run_nft(
            "add table ip faults\nadd chain ip faults drops { type filter hook output priority 0; }"
        )
        pair = [primary.port, followers[0].port]
        for caller, port in [] if IS_CONTROL else [pair, pair[::-1]]:
            run_nft(f"add rule ip faults drops meta skgid {caller} tcp dport {port} drop")
        deployment.connect().admin.command(
            "addShard", start_unregistered_shard(deployment, "shard0")
        )
        for _ in range(15):
            result = deployment.run("status", check=False)
            if "lists no shard" in result.stderr:
                return result.stderr
        return None


enter_network_namespace()
run_case(check_status)
