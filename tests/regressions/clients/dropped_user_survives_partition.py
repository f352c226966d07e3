"""A router that is cut off from a healthy config service lets a dropped user log in and delete
documents, without a time limit.

Expected (A5): a change applies at once to new connections and within 2 s to open ones, unless the
config service is down.
Got: dropUser answers ok without a warning, and 8 s later the user logs in at router-1 and empties a
collection.
--pause pauses router-1 for 5 s instead: its first request after that is authorized for the dropped
user.
--control omits the fault. Needs root, unshare, ip and nft.
"""

import signal
import subprocess
import sys
import threading
import time

from harness import IS_CONTROL, WAYBILL, run_case
from partitioned_router import ROUTER_GROUP_ID, enter_network_namespace, run_nft
from pymongo.errors import OperationFailure
from secure_cluster import SecureCluster

IS_PAUSE = "--pause" in sys.argv


def check_dropped_user():
    with SecureCluster(shard_count=1, router_count=2) as cluster:
        cluster.run("stop-node", "router-1")
        subprocess.run(
            [WAYBILL, "cluster", "start-node", "--directory", cluster.directory, "router-1"],
            group=ROUTER_GROUP_ID,
            check=True,
            capture_output=True,
            stdin=subprocess.DEVNULL,
        )
        root = cluster.log_in_as_root()
        cluster.create_user("app", ("readWrite", "freight"))
        client = cluster.log_in("app", router_index=1)
        client.freight.shipments.insert_many([{} for _ in range(10)])
        if IS_PAUSE and not IS_CONTROL:
            router = cluster.get_node("router-1")
            cluster.send_signal(router, signal.SIGSTOP)
            threading.Timer(5.5, cluster.send_signal, (router, signal.SIGCONT)).start()
        elif not IS_CONTROL:
            ports = ", ".join(str(member["port"]) for member in cluster.wait_for_members("config"))
            run_nft(
                "add table ip faults\n"
                "add chain ip faults drops { type filter hook output priority 0; }\n"
                f"add rule ip faults drops meta skgid {ROUTER_GROUP_ID} "
                f"tcp dport {{ {ports} }} drop"
            )
        reply = root.admin.command("dropUser", "app")
        assert "unreachableRouters" not in reply, reply
        delay_s = 5 if IS_PAUSE else 8
        time.sleep(delay_s)
        if not IS_PAUSE:
            client = cluster.log_in("app", router_index=1)
        try:
            client.freight.shipments.delete_many({})
        except OperationFailure as error:
            assert error.code in (13, 18), error
        document_count = root.freight.shipments.count_documents({})
        return (
            f"{delay_s} s after dropUser, the user deleted {10 - document_count} documents"
            if document_count < 10
            else None
        )


enter_network_namespace()
run_case(check_dropped_user)
