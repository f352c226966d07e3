#!/usr/bin/env python3
"""Destroys members, a zone and a region under the checked main job. Requires root and iproute2.

Three zones and a far region are network namespaces with delayed links. The cluster has two shards,
and routers in the first two zones. A range moves every 2 s. The exit status is 1 after a miss.
"""

import argparse
import math
import shutil
import signal
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from zone_cluster import FAR_ZONE, SET_NAMES, Node, ZoneCluster, read_report, wait_until
from zone_network import ZoneNetwork

TARGETS_US = {"all_reads": 10_000, "all_writes": 25_000}
OUTAGE_START_S, OUTAGE_END_S, RUN_END_S = 8, 28, 48


@dataclass
class Figure:
    name: str
    value: float
    maximum: float | None = None

    def is_missed(self) -> bool:
        return self.maximum is not None and self.value > self.maximum


def start_main_job(
    cluster: ZoneCluster, options: argparse.Namespace, figures: list[Figure]
) -> subprocess.Popen[str]:
    """Measures the capacity in a closed loop, and starts an open loop at --load-share of it."""
    wait_until(cluster.is_healthy, "a healthy cluster")
    closed_loop = cluster.start_bench("--connections", "256", "--warmup", "1", "--duration", "4")
    capacity = read_report(closed_loop)["operations_per_second"]
    figures.append(Figure("capacity, operations/s", capacity))
    return cluster.start_bench(
        *["--skip-load", "--rate", str(capacity * options.load_share), "--connections", "512"],
        *["--duration", "900", "--move-interval-ms", "2000", "--max-key-share", "0.005"],
        *["--timeout-ms", "10000", "--report-interval", "1"],
    )


def finish_main_job(
    bench: subprocess.Popen[str], figures: list[Figure], max_stall_ms: int | None = None
) -> dict[str, Any]:
    bench.send_signal(signal.SIGINT)
    report = read_report(bench)
    longest_us = max(report["latencies"][name]["max_us"] for name in ("all_reads", "all_writes"))
    figures.append(Figure("wrong answers or lost writes", 0 if report["correct"] else 1, 0))
    figures.append(Figure("failed requests", report["totals"]["errors"], 0))
    figures.append(Figure("longest request, ms", longest_us / 1000, max_stall_ms))
    return report


def add_spares(cluster: ZoneCluster, zones: list[int]) -> list[Node]:
    return [cluster.add_node(f"spare-{index}", "spare", zone) for index, zone in enumerate(zones)]


def is_replaced(cluster: ZoneCluster, member: Node) -> bool:
    return member.name not in cluster.read_nodes() and cluster.is_healthy()


def can_stop(cluster: ZoneCluster, node: Node) -> bool:
    return cluster.run_command("can-stop", node.name, check=False).returncode == 0


def destroy_members(
    cluster: ZoneCluster, options: argparse.Namespace, figures: list[Figure]
) -> None:
    """Every member of a shard and of the config service, in turn. Then every node restarts."""
    cluster.start(add_spares(cluster, [0, 1, 2] * 2))
    bench = start_main_job(cluster, options, figures)
    durations = []
    for member in cluster.list_founders("shard0") + cluster.list_founders("config"):
        cluster.stop_node(member)
        shutil.rmtree(cluster.root / member.name)
        durations.append(
            wait_until(partial(is_replaced, cluster, member), f"{member.name}'s spare")
        )
    figures.append(Figure("longest replacement, s", max(durations)))
    for node in [node for node in cluster.nodes.values() if node.process is not None]:
        wait_until(partial(can_stop, cluster, node), f"can-stop {node.name}")
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node)
        wait_until(cluster.is_healthy, f"the restart of {node.name}")
    finish_main_job(bench, figures)


def get_p99_us(report: dict[str, Any], name: str, second: int) -> float:
    return float(report["latencies"].get(f"{name}_from_{second:04}s", {}).get("p99_us", math.inf))


def meets_targets(report: dict[str, Any], second: int) -> bool:
    return all(get_p99_us(report, name, second) <= target for name, target in TARGETS_US.items())


def measure_recovery_s(report: dict[str, Any], start_s: int, end_s: int) -> int:
    """Returns the time from start_s to the first three seconds in a row that meet the targets."""
    for second in range(start_s, end_s - 2):
        if all(meets_targets(report, second + offset) for offset in range(3)):
            return second - start_s
    return end_s - start_s


def lose_zone(cluster: ZoneCluster, options: argparse.Namespace, figures: list[Figure]) -> None:
    """The third zone, which has every primary, loses its power for 20 s."""
    spares = add_spares(cluster, [0, 1, 2, FAR_ZONE])
    cluster.start(spares)
    bench = start_main_job(cluster, options, figures)
    start_time = time.monotonic()
    for set_name in SET_NAMES:
        cluster.run_command("step-down", set_name, "--to", f"{set_name}-2")
    lost_nodes = [node for node in cluster.nodes.values() if node.zone == 2]
    time.sleep(start_time + OUTAGE_START_S - time.monotonic())
    cluster.network.is_cut[2] = 1
    for node in lost_nodes:
        cluster.stop_node(node)
        cluster.remove_marker(node)
    time.sleep(start_time + OUTAGE_END_S - time.monotonic())
    cluster.network.is_cut[2] = 0
    for node in lost_nodes:
        cluster.start_node(node)
    figures.append(Figure("catch-up, s", wait_until(cluster.is_healthy, "the zone's catch-up")))
    time.sleep(max(0, start_time + RUN_END_S - time.monotonic()))
    report = finish_main_job(bench, figures, max_stall_ms=1500)
    for phase, seconds in [
        ("before the loss", range(2, OUTAGE_START_S)),
        ("without the zone", range(OUTAGE_START_S, OUTAGE_END_S)),
        ("after the return", range(OUTAGE_END_S, RUN_END_S)),
    ]:
        for name in TARGETS_US:
            p99_us = statistics.median(get_p99_us(report, name, second) for second in seconds)
            figures.append(Figure(f"median p99 of {name} {phase}, ms", p99_us / 1000))
    free_count = sum(node["role"] == "spare" for node in cluster.read_nodes().values())
    figures += [
        Figure(
            "targets met after the loss, s",
            measure_recovery_s(report, OUTAGE_START_S, OUTAGE_END_S),
            10,
        ),
        Figure(
            "targets met after the return, s",
            measure_recovery_s(report, OUTAGE_END_S, RUN_END_S),
            10,
        ),
        Figure("spares used up", len(spares) - free_count, 0),
    ]


def promote_copy(cluster: ZoneCluster, copy: Node) -> None:
    added = [cluster.add_member(copy.set_name, index, FAR_ZONE) for index in (4, 5)]
    for member in added:
        cluster.start_node(member)
    for member in added:
        log_path = cluster.root / f"{member.name}.log"
        wait_until(partial(has_started, log_path), f"the start of {member.name}")
    members = ",".join(member.format_entry() for member in added)
    cluster.run_command(
        "force-members", copy.set_name, "--keep", copy.name, "--with", members, "--yes"
    )


def has_started(log_path: Path) -> bool:
    return "node_started" in log_path.read_text()


def lose_region(cluster: ZoneCluster, options: argparse.Namespace, figures: list[Figure]) -> None:
    """The far region, which has a non-voting member of each set, is cut off and takes over."""
    copies = [cluster.add_member(set_name, 3, FAR_ZONE) for set_name in SET_NAMES]
    far_router = cluster.add_node("router-far", "router", FAR_ZONE)
    cluster.start(copies[:1])
    for copy in copies:
        cluster.run_command(
            "add-member", copy.set_name, "--with", copy.format_entry(), "--non-voting"
        )
    bench = start_main_job(cluster, options, figures)
    time.sleep(8)
    finish_main_job(bench, figures)

    # This generator's writes of the last moments are lost, so its report is not used.
    rate = next(figure.value for figure in figures) * options.load_share
    bench = cluster.start_bench(
        "--skip-load", "--rate", str(rate), "--duration", "900", "--move-interval-ms", "2000"
    )
    time.sleep(5)
    cluster.network.is_cut[FAR_ZONE] = 1
    bench.kill()
    voters = cluster.read_nodes()
    for node in cluster.nodes.values():
        if node.zone != FAR_ZONE:
            cluster.stop_node(node)
    cluster.operator_zone, cluster.routers = FAR_ZONE, [far_router]
    start_time = time.monotonic()
    survivors = cluster.read_nodes()
    for copy in copies:
        last_index = max(
            voters[node.name]["applied_index"] for node in cluster.list_founders(copy.set_name)
        )
        lost_count = max(0, last_index - survivors[copy.name]["last_index"])
        figures.append(Figure(f"entries lost on {copy.set_name}", lost_count))
        promote_copy(cluster, copy)
    figures.append(Figure("promotion, s", time.monotonic() - start_time))
    report = read_report(
        cluster.start_bench("--skip-load", "--duration", "5", "--move-interval-ms", "2000")
    )
    figures.append(Figure("wrong answers after the promotion", 0 if report["correct"] else 1, 0))
    figures.append(Figure("failed requests after the promotion", report["totals"]["errors"], 0))


CASES = {"members": destroy_members, "zone": lose_zone, "region": lose_region}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/release/waybill")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--load-share", type=float, default=0.45, help="of the capacity")
    parser.add_argument("--zone-round-trip-ms", type=float, default=1)
    parser.add_argument("--region-round-trip-ms", type=float, default=60)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE")
    options = parser.parse_args()
    has_miss = False
    for name in options.cases:
        network = ZoneNetwork(
            [options.zone_round_trip_ms / 2] * 3 + [options.region_round_trip_ms / 2]
        )
        cluster = ZoneCluster(options.binary, network, options.set)
        figures: list[Figure] = []
        try:
            CASES[name](cluster, options, figures)
        finally:
            cluster.close()
            network.close()
            print(f"{name}:")
            for figure in figures:
                verdict = f" (MISS: at most {figure.maximum})" if figure.is_missed() else ""
                print(f"  {figure.name}: {round(figure.value, 1)}{verdict}", flush=True)
        if any(figure.is_missed() for figure in figures):
            has_miss = True
            print(f"  the logs are in {cluster.root}")
        else:
            shutil.rmtree(cluster.root)
    return 1 if has_miss else 0


if __name__ == "__main__":
    sys.exit(main())
