"""Upgrades a cluster under writes, rolls it back, upgrades it again and finalizes the upgrade.

Expected: every increment applies once. A shard that is added in between rolls back too.
finalize-upgrade is refused while a member or a router runs the previous release, or a member is
down. Afterwards that release is refused on a member's data directory and on the wire, and the nodes
restart with and without the setting cluster_uuid.
"""

import json
import os
import signal
import threading
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from deployment import Deployment
from harness import WAYBILL, run_case, wait_until
from recovery_support import start_unregistered_shard

PREVIOUS_BINARY = os.environ["WAYBILL_PREVIOUS"]


def is_ready(node):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{node.port + 100}/ready", timeout=5)
    except OSError:
        return None


def restart_node(node, binary):
    node.stop(signal.SIGTERM)
    node.deployment.binary = binary
    node.start()
    wait_until(lambda: is_ready(node), f"{node.name} to be ready")


def increment_until(collection, is_stopped):
    """Returns the number of acknowledged increments."""
    count = 0
    while not is_stopped.wait(0.01):
        assert collection.update_one({"_id": 0}, {"$inc": {"count": 1}}).modified_count == 1
        count += 1
    return count


def get_status(deployment):
    return json.loads(deployment.run("status", "--json").stdout)


def check_refusal(deployment, expected_cause):
    result = deployment.run("finalize-upgrade", check=False)
    if result.returncode == 0 or expected_cause not in result.stderr:
        return f"finalize-upgrade should have named '{expected_cause}': {result.stderr}"
    return None


def change_releases(deployment):
    """Leaves every node but router-0, which serves the writer, on this release."""
    for node in list(deployment.nodes.values())[1:]:
        restart_node(node, WAYBILL)
    client = deployment.connect(1)
    client.admin.command("addShard", start_unregistered_shard(deployment, "shard1"))
    client.admin.command("moveRange", "app.counters", min={"_id": 0}, toShard="shard1")
    if violation := check_refusal(deployment, "router-0 runs an earlier release"):
        return violation
    nodes = list(deployment.nodes.values())[1:]
    for node in nodes:
        restart_node(node, PREVIOUS_BINARY)
    status = get_status(deployment)
    if {status["cluster_version"], *(node["release"] for node in status["nodes"])} != {
        "0.2",
        "0.2.0",
    }:
        return f"after the rollback, the status is {status}"
    for node in nodes[:-1]:
        restart_node(node, WAYBILL)
    if violation := check_refusal(deployment, f"{nodes[-1].name} runs an earlier release"):
        return violation
    nodes[-1].stop()
    if violation := check_refusal(deployment, f"{nodes[-1].name} does not answer"):
        return violation
    restart_node(nodes[-1], WAYBILL)
    return None


def check_previous_release_refused(deployment):
    deployment.binary = PREVIOUS_BINARY
    for member in (deployment.sets["config"][0], deployment.sets["shard1"][0]):
        member.stop(signal.SIGTERM)
        if member.start().process.wait(60) == 0 or "format 3" not in member.read_log():
            return f"the previous release did not refuse the data directory of {member.name}"
    router = deployment.routers[1]
    router.stop()
    router.start()
    wait_until(
        lambda: "router-1 runs release 0.2" in deployment.sets["config"][1].read_log(),
        "a config member to refuse router-1",
    )
    return "the previous release's router is ready" if is_ready(router) else None


def list_validator_codes(deployment):
    """The previous release would ignore a validator, so none may exist before the upgrade ends."""
    database = deployment.connect().app
    validator = {"count": {"$gte": 0}}
    return [
        database.command(name, collection, validator=validator, check=False).get("code")
        for name, collection in (("create", "checked"), ("collMod", "counters"))
    ]


def list_query_codes(deployment):
    """The previous release would ignore a collation, a view and the conditions of $out too."""
    database = deployment.connect().app
    options = {"collation": {"locale": "en"}}
    commands = (
        {"create": "collated", **options},
        {"createIndexes": "counters", "indexes": [{"key": {"name": 1}, "name": "name", **options}]},
        *(
            {"createIndexes": "counters", "indexes": [{"key": {kind: kind}, "name": kind}]}
            for kind in ("text", "2dsphere")
        ),
        {"find": "counters", **options},
        {"create": "all_counters", "viewOn": "counters"},
        {"aggregate": "counters", "pipeline": [{"$out": "copy"}], "cursor": {}},
        {"delete": "counters", "deletes": [{"q": {"name": "a"}, "limit": 0, **options}]},
    )
    return {database.command(command, check=False).get("code") for command in commands}


def case():
    with Deployment(1, 2, binary=PREVIOUS_BINARY, balancer_enabled=False) as deployment:
        client = deployment.connect()
        client.admin.command("shardCollection", "app.counters", key={"_id": 1})
        client.app.counters.insert_one({"_id": 0, "count": 0})
        is_stopped = threading.Event()
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(increment_until, client.app.counters, is_stopped)
            try:
                violation = change_releases(deployment)
            finally:
                is_stopped.set()
        count = writer.result()
        if violation:
            return violation

        restart_node(deployment.routers[0], WAYBILL)
        if (codes := list_validator_codes(deployment)) != [20, 20]:
            return f"before finalize-upgrade, validators got the codes {codes}"
        if (codes := list_query_codes(deployment)) != {20}:
            return f"before finalize-upgrade, new queries got the codes {codes}"
        setting = tomllib.loads(deployment.run("finalize-upgrade").stdout)
        if (codes := list_validator_codes(deployment)) != [None, None]:
            return f"after finalize-upgrade, validators got the codes {codes}"
        if (codes := list_query_codes(deployment)) != {None}:
            return f"after finalize-upgrade, new queries got the codes {codes}"
        if tomllib.loads(deployment.run("finalize-upgrade").stdout) != setting:
            return "a repeated finalize-upgrade printed another cluster_uuid"
        status = get_status(deployment)
        if (status["cluster_version"], status["cluster_uuid"]) != ("0.4", setting["cluster_uuid"]):
            return f"after finalize-upgrade, the status is {status}"
        if violation := check_previous_release_refused(deployment):
            return violation

        for node in (deployment.sets["config"][0], deployment.routers[0]):
            restart_node(node, WAYBILL)
        deployment.settings.update(setting)
        deployment.write_settings()
        for node in (deployment.sets["shard1"][0], deployment.routers[1]):
            restart_node(node, WAYBILL)
        for router_index in (0, 1):
            total = deployment.connect(router_index).app.counters.find_one()["count"]
            if total != count:
                return f"{count} increments were acknowledged, and {total} applied"
        return None


run_case(case)
