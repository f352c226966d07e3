"""R17, X3: one host with a wrong wall clock moves cluster time 30 days ahead, permanently.

The host runs a router, a config member and a shard member, as in 'Deploy on several hosts'. The
cluster is restarted, and that host starts 2 s before the others. With --pause nothing restarts: the
other config members are paused for 13 s, which to that router equals a partition of its host.
Expected: cluster time is at most 5 s ahead.
Got: every router's writes have times 30 days ahead, also after the clock is corrected.
--control keeps the wrong clock, but starts that host last, or omits the pause.
"""

import signal
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case
from shifted_clocks import ShiftedClocks

CLOCK_ERROR_S = 30 * 86400


def restart_cluster(deployment, host_nodes):
    other_nodes = [node for node in deployment.nodes.values() if node not in host_nodes]
    for node in deployment.nodes.values():
        node.stop()
    for nodes in [other_nodes, host_nodes] if IS_CONTROL else [host_nodes, other_nodes]:
        for node in nodes:
            node.start()
        time.sleep(2)


def pause_members(members):
    for member in members:
        member.process.send_signal(signal.SIGSTOP)
    time.sleep(13)
    for member in members:
        member.process.send_signal(signal.SIGCONT)


def case():
    deployment = Deployment(router_count=2)
    host_nodes = [deployment.routers[0], *(members[0] for members in deployment.sets.values())]
    clocks = [ShiftedClocks(node) for node in host_nodes]
    with deployment:
        for router_index in range(2):
            deployment.connect(router_index).test.items.insert_one({})
        for clock in clocks:
            clock.set_shifts(wall_clock_s=CLOCK_ERROR_S)
        if "--pause" in sys.argv:
            pause_members([] if IS_CONTROL else deployment.sets["config"][1:])
        else:
            restart_cluster(deployment, host_nodes)
        deployment.connect(0).test.items.insert_one({})
        for clock in clocks:
            clock.set_shifts()
        time.sleep(1)
        reply = deployment.connect(1).test.command("insert", "items", documents=[{}])
        lead_s = reply["operationTime"].time - time.time()
        if lead_s > 5:
            return f"a write through the other router has an operationTime {lead_s:.0f} s ahead"


run_case(case)
