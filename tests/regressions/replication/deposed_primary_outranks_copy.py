"""Z7, O4: the recovery commands refuse while a running non-voting member holds writes that the
voters lack.

The primary's machine is paused, so it gets no message of the other two voters. They acknowledge 20
inserts, which the non-voting member (150 ms away) applies, and are then lost. The former primary
resumes, and logs a client's write in its old term before it steps down. The operator runs
force-members with it as the survivor or, with the argument accept-loss, starts the other two empty
and runs that command.

Expected: the command refuses, because the running non-voting member has the inserts.
Got: it compares only the times of the last entries, and the stale entry is the later one. The
command succeeds, and the 20 acknowledged inserts are gone.

--control kills and restarts the former primary instead of resuming it. Requires root, unshare, ip
and nft.
"""

import signal
import sys
import threading
import time

from partitioned_router import enter_network_namespace, run_nft

enter_network_namespace()

from delay_proxy import DelayProxy  # noqa: E402
from fleet_support import FleetDeployment, can_write, list_events  # noqa: E402
from harness import IS_CONTROL, run_case, wait_until  # noqa: E402
from recovery_support import wait_for_consent_or_election, wait_for_replication  # noqa: E402

INSERT_COUNT = 20


def run_writer(collection):
    while True:
        can_write(collection)
        time.sleep(0.01)


def drop_connections(sources, target):
    """Drops every packet of the connections that `sources` have or open to `target`."""
    groups = ", ".join(str(member.port) for member in sources)
    run_nft(
        f"add rule ip faults drops meta skgid {{ {groups} }} tcp dport {target.port} "
        "ct mark set 7\n"
        "add rule ip faults drops ct mark 7 drop"
    )


def case():
    run_nft(
        "add table ip faults\n"
        "add chain ip faults drops { type filter hook output priority 0; }\n"
        "add rule ip faults drops ct state new counter"
    )
    with FleetDeployment(uses_groups=True, balancer_primary_interval_ms=0) as deployment:
        parcels = deployment.connect().test.parcels
        parcels.insert_one({"_id": "kept"})
        copy = deployment.add_member("shard0", "shard0-3")
        proxy = DelayProxy(copy, 0)
        copy.start()
        wait_until(lambda: list_events(copy, "node_started"), f"{copy.name} to start")
        deployment.run(
            "add-member", "shard0", "--with", f"{copy.name}={copy.address}", "--non-voting"
        )
        proxy.round_trip_s = 0.15
        paused, *lost_members = deployment.wait_for_members("shard0")
        time.sleep(3)
        paused.process.send_signal(signal.SIGSTOP)
        drop_connections(lost_members, paused)
        for key in range(INSERT_COUNT):
            parcels.insert_one({"_id": key})
        for member in lost_members:
            wait_for_replication(deployment, member, copy)
        for member in lost_members:
            member.stop()
            member.remove_marker()
            member.remove_data()
        for _ in range(4):
            threading.Thread(target=run_writer, args=(parcels,), daemon=True).start()
        time.sleep(1.5)
        if IS_CONTROL:
            paused.stop()
            paused.start()
        else:
            paused.process.send_signal(signal.SIGCONT)
        wait_until(
            lambda: deployment.get_states("shard0")[paused.name] == "candidate", "a step-down"
        )
        run_nft("flush ruleset")
        proxy.round_trip_s = 0
        status = deployment.get_status()
        print({member.name: status[member.name]["last_index"] for member in (paused, copy)})

        if "accept-loss" in sys.argv:
            for member in lost_members:
                member.start()
            assert wait_for_consent_or_election(deployment, "shard0")
            arguments = ["accept-loss", "shard0"]
        else:
            added = [
                deployment.start_member("shard0", f"shard0-{number}", "d") for number in (4, 5)
            ]
            addresses = ",".join(f"{member.name}={member.address}" for member in added)
            arguments = ["force-members", "shard0", "--keep", paused.name, "--with", addresses]
        result = deployment.run(*arguments, "--yes", check=False)
        if result.returncode != 0:
            assert copy.name in result.stderr, result.stderr
            return None
        lost_count = INSERT_COUNT - parcels.count_documents({"_id": {"$type": "number"}})
        return lost_count and f"{arguments[0]} gave up {lost_count} inserts that {copy.name} held"


run_case(case)
