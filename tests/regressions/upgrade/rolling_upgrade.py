"""Upgrades a cluster of 0.2.0, or of 0.3.0, one node at a time under writes and catalog commands.

Usage: rolling_upgrade.py [routers_first|members_first] [ac39d7a7] [--control]

While a set has both releases, each of them is primary in turn. Expected: no command fails, every
increment applies once, the members agree, and the former release's resume token, backup and archive
continue. --control restarts the nodes without upgrading them.
"""

import os
import signal
import sys
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from archive_support import Archiver, drain_stream, read_backup_documents, roll_forward, take_backup
from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, WAYBILL, run_case, run_waybill, wait_until
from saved_state import get_release_binary

PREVIOUS_BINARY = get_release_binary("ac39d7a7" if "ac39d7a7" in sys.argv else "cb28899")
KEY_COUNT = 10


def is_ready(node):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{node.port + 100}/ready", timeout=5)
    except OSError:
        return None


def increment_until(collection, is_stopped):
    """Returns the number of acknowledged increments."""
    count = 0
    while not is_stopped.wait(0.02):
        update = {"$inc": {"count": 1}, "$currentDate": {"time": True}}
        assert collection.update_one({"_id": count % KEY_COUNT}, update).modified_count == 1
        count += 1
    return count


def run_catalog_commands(client, round_index):
    database, admin = client.scratch, client.admin
    database.staging.insert_many({"_id": key, "code": key} for key in range(5))
    database.staging.create_index("code", unique=True)
    database.staging.create_index("time", expireAfterSeconds=60)
    database.command("collMod", "staging", index={"name": "time_1", "expireAfterSeconds": 90})
    database.staging.rename("live", dropTarget=True)
    assert database.live.index_information()["time_1"]["expireAfterSeconds"] == 90
    database.live.drop_index("time_1")
    assert sorted(database.live.index_information()) == ["_id_", "code_1"]
    assert database.live.count_documents({}) == 5
    admin.command("createUser", "clerk", pwd="secret", roles=[])
    admin.command("dropUser", "clerk")
    admin.command("moveRange", "app.counters", min={"_id": 5}, toShard=f"shard{round_index % 2}")
    if round_index % 2:
        client.drop_database("scratch")


def restart_nodes(deployment, nodes, writer_node):
    """Restarts each node, and runs commands through each router that the writer does not need."""
    for round_index, node in enumerate(nodes):
        node.stop(signal.SIGTERM)
        node.start()
        wait_until(lambda: is_ready(node), f"{node.name} to be ready")
        for index, router in enumerate(deployment.routers):
            if node.set_name:
                deployment.wait_for_members(node.set_name)
                deployment.run("step-down", node.set_name)
            if router is not writer_node or node.set_name:
                with deployment.connect(index) as client:
                    run_catalog_commands(client, round_index + index)


def case():
    with Deployment(2, 2, binary=PREVIOUS_BINARY, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "app.counters", key={"_id": 1})
        client.app.counters.insert_many({"_id": key, "count": 0} for key in range(KEY_COUNT))
        with client.app.counters.watch() as stream:
            token = stream.resume_token
        archiver = Archiver(deployment, BASE_PORT + 99)
        try:
            archiver.start(PREVIOUS_BINARY)
            archiver.wait_for_present()
            backup_directory = take_backup(deployment, binary=PREVIOUS_BINARY)
            deployment.binary = PREVIOUS_BINARY if IS_CONTROL else WAYBILL
            first, second = deployment.routers
            members = [member for members in deployment.sets.values() for member in members]
            if "routers_first" in sys.argv:
                steps = [(1, [first, *reversed(members)]), (0, [second])]
            else:
                steps = [(1, [*members, first]), (0, [second])]
            count = 0
            for router_index, nodes in steps:
                is_stopped = threading.Event()
                counters = deployment.connect(router_index).app.counters
                with ThreadPoolExecutor() as executor:
                    writer = executor.submit(increment_until, counters, is_stopped)
                    try:
                        restart_nodes(deployment, nodes, deployment.routers[router_index])
                    finally:
                        is_stopped.set()
                count += writer.result()
            archiver.stop()
            archiver.start(deployment.binary)
            archiver.wait_for_present()
        finally:
            archiver.stop()

        counters = deployment.connect().app.counters
        documents = list(counters.find().sort("_id"))
        if (total := sum(document["count"] for document in documents)) != count:
            return f"{count} increments were acknowledged, and {total} applied"
        if (event_count := len(drain_stream(counters.watch(resume_after=token)))) != count:
            return f"the resumed stream has {event_count} of {count} events"
        output_directory = os.path.join(deployment.root, "rolled")
        arguments = [output_directory, "--collection", "app.counters"]
        result = roll_forward(backup_directory, archiver.archive_directory, *arguments)
        restored = sorted(read_backup_documents(output_directory), key=lambda row: row["_id"])
        if restored != documents:
            return f"the roll-forward holds {restored}, expected {documents}: {result.stderr}"
        comparison = run_waybill("compare-members", *deployment.target_arguments, check=False)
        return comparison.stdout + comparison.stderr if comparison.returncode else None


run_case(case)
