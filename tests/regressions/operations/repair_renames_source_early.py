"""After a power cut, a shard's repair applies a rename that still waits for the drop of its target.

app.staging (shard0) is renamed to live.parcels (shard1) with dropTarget while shard1 is down. The
source keeps serving. Then shard0 has a power cut, and restarts on its current disks.

The first argument selects the check:
  serving   app.staging is served while shard1 is down (T1). Got: code 262.
  stream    Each TTL delete of app.staging has an event under that name (S2, S3). Got: the events
            are on live.parcels, before its drop, and name documents that it still holds.
  recovery  recover-config succeeds after a loss of the config disks (V6, V7). Got: exit code 1,
            "the shards hold two collections named live.parcels", also with --discard.
--control keeps the markers of shard0, so its restart is no power cut.
"""

import datetime
import sys
import time

from deployment import Deployment
from harness import IS_CONTROL, run_case, wait_until
from recovery_support import call_or_none, format_shard, reboot_set, remove_data

CHECK = next((argument for argument in sys.argv[1:] if argument != "--control"), "stream")
EXPIRY_DELAY_S = 7


def start_shard1(deployment):
    for member in deployment.sets["shard1"]:
        member.start()


def check_serving(client):
    for _ in range(3):
        if call_or_none("read", client.app.staging.find_one):
            return None
    return "app.staging is not served, although its only shard and the config service are healthy"


def check_stream(deployment, client, start_time):
    time.sleep(EXPIRY_DELAY_S + 1)
    start_shard1(deployment)
    wait_until(lambda: not client.app.list_collection_names(), "the rename to end")
    client.live.end.insert_one({})
    events = []
    with client.watch(start_at_operation_time=start_time) as stream:
        for event in stream:
            if event["ns"]["coll"] == "end":
                break
            if event["operationType"] != "insert":
                key = event.get("documentKey", {}).get("_id")
                events.append((event["operationType"], event["ns"]["coll"], key))
    print(events)
    rename_index = events.index(("rename", "staging", None))
    if wrong := [event for event in events[:rename_index] if event[:2] == ("delete", "parcels")]:
        return f"live.parcels, which has no TTL index, has {wrong} before the rename"
    return None


def check_recovery(deployment, client):
    call_or_none("read", client.app.staging.find_one)
    deployment.routers[0].stop()
    reboot_set(deployment, "config", remove_data)
    start_shard1(deployment)
    time.sleep(2)
    shards = [f"--shard={format_shard(deployment, name)}" for name in deployment.shard_names]
    for options in ([], ["--discard", "live.parcels"], ["--discard", "app.staging"]):
        result = deployment.run("recover-config", *shards, *options, "--yes", check=False)
        print(options, result.returncode, result.stdout, result.stderr)
        if result.returncode == 0:
            return None
    return f"recover-config is refused: {result.stderr.strip()}"


def case():
    settings = {"request_timeout_ms": 3000, "ttl_interval_ms": 500, "balancer_enabled": False}
    with Deployment(2, 1, **settings) as deployment:
        client = deployment.connect(retryReads=False)
        client.admin.command("enableSharding", "app", primaryShard="shard0")
        client.admin.command("enableSharding", "live", primaryShard="shard1")
        client.live.parcels.insert_many({"_id": key} for key in range(3))
        client.app.staging.create_index("created", expireAfterSeconds=EXPIRY_DELAY_S)
        created = datetime.datetime.now(datetime.UTC)
        documents = [{"_id": key, "created": created} for key in range(3)] + [{"_id": "kept"}]
        start_time = client.app.command("insert", "staging", documents=documents)["operationTime"]
        for member in deployment.sets["shard1"]:
            member.stop()
        rename = {"renameCollection": "app.staging", "to": "live.parcels", "dropTarget": True}
        call_or_none("rename", lambda: client.admin.command(rename))
        assert client.app.staging.find_one()
        for member in deployment.sets["shard0"]:
            member.stop()
        for member in deployment.sets["shard0"]:
            if not IS_CONTROL:
                member.remove_marker()
            member.start()
        deployment.wait_for_members("shard0")
        if CHECK == "serving":
            return check_serving(client)
        if CHECK == "stream":
            return check_stream(deployment, client, start_time)
        return check_recovery(deployment, client)


run_case(case)
