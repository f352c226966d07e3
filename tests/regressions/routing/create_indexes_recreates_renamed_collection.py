"""One createIndexes or shardCollection must change one collection.

Router 0 runs the command on `source`, and a rename of `source` to `target` through router 1 waits
for it. Router 0 is paused for about a second, so that the rename continues first. That order also
occurs without a pause.

Expected: `target` has the index or the shard key, and `source` does not exist.
Got: `target` has it, and the repeated request also creates an empty `source` with it.
--control does not start the rename until the command has returned.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, run_case


def overlap_commands():
    failures = []
    with Cluster(1, 2, balancer_enabled="false") as cluster:
        first, second = cluster.connect(0), cluster.connect(1)
        router = cluster.get_node("router-0")
        commands = {
            "createIndexes": lambda: first.test.source.create_index("k"),
            "shardCollection": lambda: first.admin.command(
                "shardCollection", "test.source", key={"k": 1}
            ),
        }
        for name, run_command in commands.items():
            second.drop_database("test")
            first.test.source.insert_one({"k": 1})
            members = cluster.wait_for_members("shard0")
            # The shard's pause only makes the command last longer than the config service's wait of
            # 1 s.
            for member in members:
                cluster.send_signal(member, signal.SIGSTOP)
            thread = threading.Thread(target=run_command)
            thread.start()
            time.sleep(0.4)
            cluster.send_signal(router, signal.SIGSTOP)
            time.sleep(1.1)
            for member in members:
                cluster.send_signal(member, signal.SIGCONT)
            if IS_CONTROL:
                cluster.send_signal(router, signal.SIGCONT)
                thread.join(30)
            second.admin.command("renameCollection", "test.source", to="test.target")
            cluster.send_signal(router, signal.SIGCONT)
            thread.join(30)
            indexed_names = [
                collection
                for collection in second.test.list_collection_names()
                if "k_1" in second.test[collection].index_information()
            ]
            if len(indexed_names) > 1:
                failures.append(f"one {name} changed {indexed_names}")
    return "; ".join(failures) or None


run_case(overlap_commands)
