"""After reset-shard --with, a router that was unreachable with the former members writes to them.

Usage: isolated_router_writes_to_former_set.py partition|pause [--control]

Steps: router-1 and the members of shard0 are cut off from every other node (partition, which needs
root, unshare, ip and nft), or are paused and later resumed together (pause). Meanwhile the operator
resets shard0 with three new members. Clients of router-1 insert documents.

Expected (B1): the reset is refused. If the operator wrongly declares paused members stopped, each
insert reaches the new members or is refused.
Got: the former members acknowledge inserts that no router sees afterwards.
--control kills the former members before the reset, as the manual requires.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from partitioned_router import enter_network_namespace, run_nft
from recovery_support import call_or_none

IS_PARTITION = "partition" in sys.argv
CLIENT_COUNT = 8


def start_partition(isolated_nodes, other_nodes):
    """A node's group id equals its port."""
    isolated, others = (
        "{ " + ", ".join(str(node.port) for node in nodes) + " }"
        for nodes in (isolated_nodes, other_nodes)
    )
    run_nft(
        "add table ip faults\n"
        "add chain ip faults drops { type filter hook output priority 0; }\n"
        f"add rule ip faults drops meta skgid {isolated} tcp dport {others} drop\n"
        f"add rule ip faults drops meta skgid {others} tcp dport {isolated} drop"
    )


def case():
    with Deployment(router_count=2, uses_groups=IS_PARTITION) as deployment:
        collections = [
            deployment.connect(1, timeoutMS=20000).test.parcels for _ in range(CLIENT_COUNT)
        ]
        for collection in collections:
            collection.insert_one({})
        former_members = deployment.sets["shard0"]
        new_members = deployment.sets["shard0"] = [
            deployment.add_member("shard0", f"shard0-{index}") for index in (3, 4, 5)
        ]
        for member in new_members:
            member.members = deployment.format_members("shard0")
            member.start()
        wait_until(
            lambda: all("node_started" in member.read_log() for member in new_members),
            "the new members to start",
        )
        if IS_CONTROL:
            for member in former_members:
                member.stop()
        isolated_nodes = [node for node in (deployment.routers[1], *former_members) if node.process]
        if IS_PARTITION:
            other_nodes = [node for node in deployment.nodes.values() if node not in isolated_nodes]
            start_partition(isolated_nodes, other_nodes)
        else:
            for node in isolated_nodes:
                node.process.send_signal(signal.SIGSTOP)
        arguments = ["reset-shard", "shard0", "--with", new_members[0].members, "--yes"]
        result = deployment.run(*arguments, check=False)
        if result.returncode != 0:
            assert "--former-members-stopped" in result.stderr, result.stderr
            if IS_PARTITION and not IS_CONTROL:
                return None
            deployment.run(*arguments, "--former-members-stopped")
        deployment.run("accept-loss", "shard0", "--ranges", "--yes")
        current_collection = deployment.connect(0).test.parcels
        current_collection.insert_one({"_id": "after-reset"})

        def insert_document(key):
            return call_or_none(f"insert {key}", lambda: collections[key].insert_one({"_id": key}))

        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            results = executor.map(insert_document, range(CLIENT_COUNT))
            time.sleep(2)
            if IS_PARTITION:
                run_nft("flush chain ip faults drops")
            for node in isolated_nodes:
                node.process.send_signal(signal.SIGCONT)
            acknowledged_ids = {result.inserted_id for result in results if result}
        if lost_ids := acknowledged_ids - set(current_collection.distinct("_id")):
            return f"{len(lost_ids)} of {len(acknowledged_ids)} acknowledged inserts are missing"


if IS_PARTITION:
    enter_network_namespace()
run_case(case)
