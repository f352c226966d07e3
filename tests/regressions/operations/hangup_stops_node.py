"""SIGHUP ends a node without a message.

systemd takes that for a clean exit, so it does not restart the node.

Expected: the node logs that it ignores the signal, and keeps serving.
--control sends no signal.
"""

import signal
from pathlib import Path

from harness import IS_CONTROL, Cluster, is_running, run_case, wait_until


def case():
    with Cluster(1, 1, cache_bytes="64MiB") as cluster:
        for node in [] if IS_CONTROL else cluster.list_nodes():
            cluster.send_signal(node, signal.SIGHUP)

            def has_reacted(node=node):
                log = Path(node["log_file"]).read_text()
                return "signal_ignored" in log or not is_running(node["pid"])

            wait_until(has_reacted, f"a reaction of {node['name']}")
            if not is_running(node["pid"]):
                return f"{node['name']} has exited"
        cluster.connect().test.parcels.insert_one({})
        return None


run_case(case)
