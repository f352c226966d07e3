"""Z4, R7: can-stop exits with 1 if a set would be left without a healthy majority, and a set
resumes by itself after a clean reboot of one member.

The link between the two followers is down, as between two zones, and both reach the primary. A
client writes. The operator asks can-stop about the primary, and reboots its host cleanly.

Expected: can-stop refuses, or at least the shard serves again once the host is back.
Got: the status lists no problem and can-stop agrees. The shard stops with the primary, and stays
without one after its return: it has kept its marker and is recovering, and the successor, whose log
is the longest, cannot collect the vote of every member.

--control leaves the link up. Requires root, unshare, ip and nft.
"""

import signal
import threading
import time

from partitioned_router import enter_network_namespace, run_nft

enter_network_namespace()

from fleet_support import FleetDeployment, can_write, holds_within  # noqa: E402
from harness import IS_CONTROL, run_case  # noqa: E402


def run_writer(collection):
    while True:
        can_write(collection)
        time.sleep(0.005)


def case():
    with FleetDeployment(uses_groups=True, balancer_primary_interval_ms=0) as deployment:
        parcels = deployment.connect().test.parcels
        parcels.insert_one({})
        primary, *followers = deployment.wait_for_members("shard0")
        if not IS_CONTROL:
            ports = "{ " + ", ".join(str(member.port) for member in followers) + " }"
            run_nft(
                "add table ip faults\n"
                "add chain ip faults drops { type filter hook output priority 0; }\n"
                f"add rule ip faults drops meta skgid {ports} tcp dport {ports} drop"
            )
        for _ in range(4):
            threading.Thread(target=run_writer, args=(parcels,), daemon=True).start()
        time.sleep(3)
        print(f"problems: {deployment.describe_problems() or 'none'}")
        if not holds_within(
            lambda: deployment.run("can-stop", primary.name, check=False).returncode == 0, 5
        ):
            return None
        primary.stop(signal.SIGTERM)
        primary.remove_marker()
        time.sleep(3)
        primary.start()
        if holds_within(lambda: can_write(parcels), 30):
            return None
        status = deployment.get_status()
        print({member.name: status[member.name]["last_index"] for member in (primary, *followers)})
        return f"can-stop agreed, and no write succeeded for 30 s: {deployment.describe_problems()}"


run_case(case)
