"""The order of the faults, which tests/regressions/history/load implements."""

import itertools
import random
import threading
import time

import faults
from topology import Topology

# Within the assumptions of guarantees.md. The first old_disk of a member only saves its copy.
PROCESS_FAULTS = (
    sorted({*faults.PROCESS_FAULTS, *faults.POWER_FAULTS, "hung_disk", "failed_disk", "empty_disk"})
    + ["old_disk"] * 3
)


class CyclingRandom(random.Random):
    """Draws each of `kinds` once before it repeats any."""

    def __init__(self, seed, kinds):
        super().__init__(seed)
        self.kinds, self.cycle = kinds, itertools.cycle(self.sample(kinds, len(kinds)))

    def choice(self, values):
        return next(self.cycle) if values is self.kinds else super().choice(values)

    def choices(self, values, k):
        return [self.choice(values) for _ in range(k)]


class SpareTopology(Topology):
    """Has a spare, which runs only from replace_primary() on."""

    def __init__(self, root, **options):
        super().__init__(root, dead_member_timeout_ms=3000, **options)
        self.initial_members = {
            name: Topology.format_members(self, name) for name in ["config", *self.shards]
        }
        self.add_node("spare-0", "spare", "spares")
        self.spare = self.nodes[-1]
        self.members.append(self.spare)

    def format_members(self, set_name):
        return self.initial_members[set_name]

    def start_node(self, node):
        if node.set_name != "spares":
            super().start_node(node)

    def replace_primary(self, set_name):
        """Stops the primary for good. Returns False unless the spare joins the set in 60 s."""
        primary = self.wait_for_primary(set_name)
        self.stop_nodes([primary])
        self.nodes.remove(primary)
        self.spare.set_name = set_name
        self.start_node(self.spare)
        deadline = time.monotonic() + 60
        while primary.name in self.run_waybill("cluster", "status", "--json").stdout:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.3)
        return faults.wait_for_set(self, set_name, deadline)

    def wait_for_primary(self, set_name):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            if self.is_healthy(set_name) and (primary := self.find_primary(set_name)):
                return primary
            time.sleep(0.1)
        raise TimeoutError(f"{set_name} has not recovered within 60 s")


def run_fault_schedule(topology, seed, duration_s, record_fault):
    """Returns the violations of the promises about spares."""
    # Every transaction in flight loses its coordinator or another participant.
    for set_name in topology.shards * 2:
        primary = topology.wait_for_primary(set_name)
        time.sleep(0.5)
        record_fault("kill_primary", [primary.name])
        topology.stop_nodes([primary])
        topology.start_node(primary)
    set_name = random.Random(seed).choice(topology.shards)
    record_fault("spare", [set_name])
    is_replaced = topology.replace_primary(set_name)

    deadline = time.monotonic() + duration_s
    kinds = faults.NETWORK_FAULTS
    network_thread = threading.Thread(
        target=faults.run_network_faults,
        args=(topology, CyclingRandom(seed, kinds), kinds, deadline, record_fault, 2.5, 1),
    )
    network_thread.start()
    try:
        kinds = PROCESS_FAULTS
        faults.run_process_faults(
            topology, CyclingRandom(seed, kinds), kinds, deadline, record_fault, 2, 1
        )
    finally:
        network_thread.join()
    return [] if is_replaced else [f"no spare has replaced the dead member of {set_name} in 60 s"]
