"""Fault threads. Process and disk faults stay within the documented assumptions: at most one bad
disk per set.
"""

import shutil
import signal
import subprocess
import time

PROCESS_FAULTS = [
    "kill",
    "kill_two",
    "kill_set",
    "terminate",
    "pause",
    "pause_two",
    "step_down",
    "kill_router",
    "pause_router",
    "terminate_router",
    "terminate_set",
]
POWER_FAULTS = ["power_member", "power_member", "power_two", "power_set", "power_cluster"]
DISK_FAULTS = ["empty_disk", "old_disk", "long_outage"]
IO_FAULTS = ["hung_disk", "hung_two", "failed_disk", "failed_disk", "failed_two", "failed_set"]
NETWORK_FAULTS = [
    "isolate",
    "one_way_in",
    "one_way_out",
    "partial",
    "bridge_routers",
    "router_to_shard",
    "shard_to_router",
    "shard_to_config",
    "shard_to_shard",
    "router_to_config",
    "loss",
    "slow",
    "reset",
    "random_links",
]


def pick_member(topology, random, set_name):
    primary = topology.find_primary(set_name) if random.random() < 0.7 else None
    return primary or random.choice(topology.get_members(set_name))


def wait_for_set(topology, set_name, deadline):
    while time.monotonic() < deadline:
        if topology.is_healthy(set_name):
            return True
        time.sleep(0.2)
    return False


def run_process_faults(topology, random, kinds, deadline, record_fault, interval_s, scale):
    old_copies = set()
    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 2 * interval_s))
        for node in topology.nodes:
            if topology.check_exit(node):
                topology.start_node(node)
        kind, set_name = random.choice(kinds), random.choice(["config", *topology.shards])
        members, member = topology.get_members(set_name), pick_member(topology, random, set_name)
        pair = [member, random.choice([node for node in members if node is not member])]
        targets = {
            "kill_two": pair,
            "pause_two": pair,
            "power_two": pair,
            "kill_set": members,
            "power_set": members,
            "roll_back_set": members,
            "hung_two": pair,
            "failed_two": pair,
            "failed_set": members,
            "power_cluster": topology.nodes,
            "kill_router": [random.choice(topology.routers)],
            "pause_router": [random.choice(topology.routers)],
            "terminate_router": [random.choice(topology.routers)],
            "terminate_set": members,
        }.get(kind, [member])
        if kind in ("empty_disk", "old_disk") and not wait_for_set(
            topology, set_name, min(deadline, time.monotonic() + 3)
        ):
            continue
        record_fault(kind, [node.name for node in targets])
        duration = scale * random.choice([0, 0.05, 0.3, 0.6, 1.5, 3])
        data_directory, old_directory = f"{member.mount_point}/data", member.mount_point + ".old"
        if kind.startswith("pause"):
            for node in targets:
                topology.signal_node(node, signal.SIGSTOP)
            time.sleep(duration + 0.2)
            for node in targets:
                topology.signal_node(node, signal.SIGCONT)
            continue
        if kind == "step_down":
            try:
                topology.run_waybill("cluster", "step-down", set_name, timeout=5)
            except subprocess.TimeoutExpired:
                pass
            continue
        if kind.startswith("hung"):
            topology.hang_disks(targets, duration + 0.2)
            continue
        if kind.startswith("failed"):
            topology.fail_disks(targets, duration + 0.2)
            duration = 0
        elif kind.startswith("power"):
            topology.cut_power(targets)
        else:
            topology.stop_nodes(
                targets, signal.SIGTERM if kind.startswith("terminate") else signal.SIGKILL
            )
        if kind == "roll_back_set":
            # Outside the assumptions: every member returns to an old disk. It shows that the
            # checker reports a real loss.
            for node in targets:
                if node.name in old_copies:
                    shutil.rmtree(f"{node.mount_point}/data")
                    shutil.move(node.mount_point + ".old", f"{node.mount_point}/data")
                    topology.delete_marker(node)
                else:
                    subprocess.run(
                        [
                            "cp",
                            "-a",
                            "--sparse=always",
                            f"{node.mount_point}/data",
                            node.mount_point + ".old",
                        ],
                        check=True,
                    )
                old_copies ^= {node.name}
        elif kind == "long_outage":
            duration = 6
        elif kind == "empty_disk":
            shutil.rmtree(data_directory)
        elif kind == "old_disk" and member.name not in old_copies:
            subprocess.run(
                ["cp", "-a", "--sparse=always", data_directory, old_directory], check=True
            )
            old_copies.add(member.name)
        elif kind == "old_disk":
            shutil.rmtree(data_directory)
            shutil.move(old_directory, data_directory)
            subprocess.run(["sync", "-f", data_directory], check=True)
            old_copies.remove(member.name)
            record_fault("old_disk_restored", [member.name])
        if kind in ("empty_disk", "old_disk") and random.random() < 0.5:
            topology.delete_marker(member)
        time.sleep(duration if len(targets) == 1 else duration / 3)
        topology.restore_power()
        for node in random.sample(targets, len(targets)):
            topology.start_node(node)
            time.sleep(random.choice([0, 0, 0.1]))


def run_network_faults(topology, random, kinds, deadline, record_fault, interval_s, scale):
    def link(senders, receivers, action="drop"):
        return [
            (sender, receiver, action)
            for sender in senders
            for receiver in receivers
            if sender is not receiver
        ]

    def cut(left, right, action="drop"):
        return link(left, right, action) + link(right, left, action)

    while time.monotonic() < deadline:
        time.sleep(random.uniform(0, 2 * interval_s))
        rules = []
        for kind in random.choices(kinds, k=random.choice([1, 1, 2])):
            set_name, shard = (
                random.choice(["config", *topology.shards]),
                random.choice(topology.shards),
            )
            member, nodes, router = (
                [pick_member(topology, random, set_name)],
                topology.nodes,
                [random.choice(topology.routers)],
            )
            peers = [node for node in topology.get_members(set_name) if node not in member]
            shard_members, config = topology.get_members(shard), topology.get_members("config")
            rules += {
                "isolate": cut(member, nodes),
                "one_way_in": link(nodes, member),
                "one_way_out": link(member, nodes),
                "partial": cut(member, [random.choice(peers)]),
                "bridge_routers": cut(member, peers) + cut(router, peers),
                "router_to_shard": link(router, shard_members),
                "shard_to_router": link(shard_members, router),
                "shard_to_config": cut(shard_members, config),
                "router_to_config": cut(router, config),
                "shard_to_shard": cut(
                    shard_members,
                    topology.get_members(
                        random.choice([s for s in topology.shards if s != shard] or [shard])
                    ),
                ),
                "loss": cut(member, nodes, "loss"),
                "reset": cut(random.choice([member, router]), nodes, "reset"),
                "slow": link(
                    *random.sample([member, random.choice([peers, router, nodes])], 2),
                    random.choice(["slow", "limited"]),
                ),
                "random_links": [(*random.sample(nodes, 2), "drop") for _ in range(25)],
            }[kind]
            record_fault(kind, [member[0].name, router[0].name, shard])
        topology.set_links(rules)
        time.sleep(scale * random.choice([0.1, 0.3, 0.6, 1, 2, 3.5]))
        topology.set_links([])
        record_fault("heal", [])
