"""Sends every kind of read and write throughout an outage of the whole config service.

Usage: config_outage_load.py [SECONDS] [--without-lookup]

A stored user logs in anew in each round, through routers that have the collections' maps. Between
the rounds, shard members are killed, stopped and rebooted one at a time, and routers are paused.
Expected: no request fails, and each answer is right. --without-lookup is for release 0.2.0.
"""

import itertools
import signal
import sys
import time
from collections import Counter

from deployment import SecureDeployment
from harness import run_case, wait_until
from pymongo import InsertOne, ReadPreference, UpdateOne
from pymongo.errors import PyMongoError

DURATION_S = float(sys.argv[1]) if len(sys.argv) > 1 else 600
KEY_COUNT = 200


def list_requests(client, round_index):
    """Returns functions by name, each of which is true if its answer is right."""
    parcels, hubs, scans = client.app.parcels, client.app.hubs, client.app.scans
    follower = parcels.with_options(read_preference=ReadPreference.SECONDARY_PREFERRED)
    key, increment = round_index % KEY_COUNT, {"$inc": {"count": 1}}
    lookup = {"from": "hubs", "localField": "hub", "foreignField": "_id", "as": "hubs"}

    def count_results(cursor):
        return len(list(cursor))

    def read_causally():
        with client.start_session() as session:
            parcels.update_one({"_id": key}, {"$set": {"round": round_index}}, session=session)
            return follower.find_one({"_id": key}, session=session)["round"] == round_index

    def write_in_bulk():
        new_key = f"bulk-{round_index}"
        writes = [InsertOne({"_id": new_key}), UpdateOne({"_id": new_key}, increment)]
        return scans.bulk_write(writes).modified_count == 1

    return {
        "point read": lambda: parcels.find_one({"_id": key}),
        "index read": lambda: parcels.find_one({"code": key})["_id"] == key,
        "scan": lambda: count_results(parcels.find(batch_size=50).sort("code")) == KEY_COUNT,
        "count": lambda: parcels.count_documents({}) == KEY_COUNT,
        "estimated count": lambda: parcels.estimated_document_count() == KEY_COUNT,
        "distinct": lambda: len(parcels.distinct("hub")) == 4,
        "group": lambda: count_results(parcels.aggregate([{"$group": {"_id": "$hub"}}])) == 4,
        "lookup": lambda: parcels.aggregate([{"$limit": 1}, {"$lookup": lookup}]).next()["hubs"],
        "causal follower read": read_causally,
        "update": lambda: parcels.update_one({"_id": key}, increment).modified_count,
        "keyless update": lambda: parcels.update_one({"code": key}, increment).modified_count,
        "updateMany": lambda: parcels.update_many({}, increment).modified_count == KEY_COUNT,
        "$currentDate": lambda: hubs.update_one({}, {"$currentDate": {"time": True}}).matched_count,
        "sorted findAndModify": lambda: parcels.find_one_and_update(
            {}, increment, sort={"code": 1}
        ),
        "unique insert": lambda: hubs.insert_one({"name": f"new-{round_index}"}),
        "delete": lambda: hubs.delete_one({"name": f"new-{round_index}"}).deleted_count,
        "upsert": lambda: scans.update_one({"_id": round_index}, increment, True).acknowledged,
        "bulk write": write_in_bulk,
    }


def create_collections(client):
    client.admin.command("createUser", "clerk", pwd="secret", roles=["readWriteAnyDatabase"])
    client.admin.command("shardCollection", "app.scans", key={"_id": "hashed"})
    client.admin.command("shardCollection", "app.parcels", key={"_id": 1})
    client.admin.command("split", "app.parcels", middle={"_id": KEY_COUNT // 2})
    for shard_name, key in (("shard0", 0), ("shard1", KEY_COUNT)):
        client.admin.command("moveChunk", "app.parcels", find={"_id": key}, to=shard_name)
    client.app.parcels.create_index("code")
    client.app.parcels.insert_many(
        {"_id": key, "code": key, "hub": key % 4} for key in range(KEY_COUNT)
    )
    client.app.hubs.create_index("name", unique=True)
    client.app.hubs.insert_many({"_id": key, "name": key} for key in range(4))


def inject_fault(deployment, fault_index):
    """Returns once the node has caught up, which its log shows without the config service."""
    if fault_index % 4 == 3:
        router = deployment.routers[fault_index // 4 % 2]
        router.process.send_signal(signal.SIGSTOP)
        time.sleep(3)
        router.process.send_signal(signal.SIGCONT)
        return
    member = deployment.sets[f"shard{fault_index // 4 % 2}"][fault_index % 3]
    member.stop(signal.SIGTERM if fault_index % 4 == 0 else signal.SIGKILL)
    event = "following"
    if fault_index % 4 == 2:
        member.remove_marker()
        event = "recovery_finished"
    time.sleep(1)
    event_count = member.read_log().count(event)
    member.start()
    wait_until(lambda: member.read_log().count(event) > event_count, f"{event} on {member.name}")


def run_round(deployment, round_index, failures):
    options = {"username": "clerk", "password": "secret"}
    with deployment.connect(round_index % 2, **options) as client:
        for name, request in list_requests(client, round_index).items():
            if name == "lookup" and "--without-lookup" in sys.argv:
                continue
            try:
                if not request():
                    failures[f"{name}: wrong answer"] += 1
            except PyMongoError as error:
                print(f"round {round_index}, {name}: {str(error)[:300]}", flush=True)
                failures[name] += 1


def check_outage():
    with SecureDeployment(2, 2, balancer_enabled=False) as deployment:
        create_collections(deployment.connect())
        failures = Counter()
        for round_index in (0, 1):
            run_round(deployment, round_index, failures)
        assert not failures, failures
        for member in deployment.sets["config"]:
            member.stop()
        end_time = time.monotonic() + DURATION_S
        for round_index in itertools.count(2):
            run_round(deployment, round_index, failures)
            if time.monotonic() > end_time:
                break
            if round_index % 5 == 0:
                inject_fault(deployment, round_index // 5)
            time.sleep(1)
        print(f"{round_index - 1} rounds, {round_index // 5} faults")
        return failures and f"failed requests: {dict(failures)}"


run_case(check_outage)
