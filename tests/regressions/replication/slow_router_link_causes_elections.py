"""One large insert over a router's slow link deposes each healthy primary in turn (T6).

In a private network namespace, the router's packets to the shard's members share one first-in
first-out queue of 3 Mbit/s. No packet is filtered, and the members' other links are unlimited.
A client inserts one document of 1 MB, which needs 3 s on that link.

Expected: no election and no error. Got: hand-overs, or an error after the driver's retry.
--control sends the same bytes as 100 inserts of 10 kB from 16 threads.
Requires root, unshare, ip, tc and nft.
"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import IS_CONTROL, run_case
from partitioned_router import enter_network_namespace, run_nft
from pymongo.errors import PyMongoError

DOCUMENT_COUNT = 100 if IS_CONTROL else 1


def run_command(command):
    subprocess.run(command.split(), check=True, capture_output=True)


def limit_router_link(deployment):
    ports = ", ".join(str(member.port) for member in deployment.sets["shard0"])
    run_nft(
        "add table ip faults\n"
        "add chain ip faults marks { type filter hook output priority -100; }\n"
        f"add rule ip faults marks meta skgid {deployment.routers[0].port} "
        f"tcp dport {{ {ports} }} meta priority set 1:2"
    )
    run_command("tc qdisc add dev lo root handle 1: htb")
    run_command("tc class add dev lo parent 1: classid 1:2 htb rate 3mbit")
    run_command("tc qdisc add dev lo parent 1:2 pfifo limit 1000")


def case():
    run_command("ip link set lo mtu 1500 gso_max_size 1500")
    with Deployment(uses_groups=True, balancer_enabled=False) as deployment:
        parcels = deployment.connect().test.parcels
        parcels.insert_one({})
        limit_router_link(deployment)
        error_codes = []

        def insert_parcel(_):
            try:
                parcels.insert_one({"label": os.urandom(1_000_000 // DOCUMENT_COUNT)})
            except PyMongoError as error:
                error_codes.append(getattr(error, "code", None))

        start_time = time.monotonic()
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(insert_parcel, range(DOCUMENT_COUNT)))
        logs = "".join(member.read_log() for member in deployment.sets["shard0"])
        count = logs.count("a router does not reach it; handing over")
        summary = (
            f"{count} hand-overs in {time.monotonic() - start_time:.1f} s; errors: {error_codes}"
        )
        print(summary)
        return summary if count or error_codes else None


enter_network_namespace()
run_case(case)
