"""Acknowledged createUser, createIndexes and collMod commands run a second time and undo later
commands.

Steps, for each command: router-0 is cut off from the config service for 4.5 s while it sends the
command. The partition heals, and the router's retry succeeds. The client then reverses the command
(dropUser; dropIndexes; collMod back to one day), which is acknowledged. About 2 s later, TCP
retransmits the first request, from a connection that the router had closed.

Expected: the user stays dropped, the index stays dropped, and documents that are one hour old
survive an expiry of one day.
Got: the user exists again, the TTL index exists again, and the expiry is 60 s again; the TTL pass
deletes the documents in both cases.
--control omits the partition. Needs root, unshare, ip, tc and nft.
"""

import datetime
import time

from harness import Cluster, run_case
from partitioned_router import PartitionedRouter, enter_network_namespace

LONG_NAME = "shipments".ljust(100, "_")


def insert_documents(collection, age):
    collection.insert_many(
        [{"_id": index, "time": datetime.datetime.now(datetime.UTC) - age} for index in range(100)]
    )


def list_expiries(collection):
    return [
        index["expireAfterSeconds"]
        for index in collection.list_indexes()
        if "expireAfterSeconds" in index
    ]


def check_user(client, router):
    end_time = router.run_across_partition(
        lambda: router.client.users.command(
            "createUser", "contractor", pwd="secret", roles=["readWrite"]
        ),
        0,
    )
    client.users.command("dropUser", "contractor")
    assert client.users.command("usersInfo", 1)["users"] == []
    time.sleep(end_time - time.monotonic())
    users = client.users.command("usersInfo", 1)["users"]
    return users and f"the dropped user exists again with roles {users[0]['roles']}"


def check_index(client, router):
    collection = client.indexes[LONG_NAME]
    client.indexes.create_collection(LONG_NAME)
    index = {"key": {"time": 1}, "name": "expiry", "expireAfterSeconds": 60}
    end_time = router.run_across_partition(
        lambda: router.client.indexes.command("createIndexes", LONG_NAME, indexes=[index]), 1
    )
    collection.drop_index("expiry")
    insert_documents(collection, datetime.timedelta(hours=1))
    time.sleep(end_time - time.monotonic())
    expiries, document_count = list_expiries(collection), collection.count_documents({})
    return (
        expiries or document_count != 100
    ) and f"the dropped TTL index is back ({expiries}); {document_count} of 100 documents remain"


def check_expiry(client, router):
    collection = client.expiries[LONG_NAME]
    collection.create_index("time", name="expiry", expireAfterSeconds=7200)

    def set_expiry(database, seconds):
        return database.command(
            "collMod", LONG_NAME, index={"name": "expiry", "expireAfterSeconds": seconds}
        )

    end_time = router.run_across_partition(lambda: set_expiry(router.client.expiries, 60), 1)
    set_expiry(client.expiries, 86400)
    insert_documents(collection, datetime.timedelta(hours=1))
    time.sleep(end_time - time.monotonic())
    expiries, document_count = list_expiries(collection), collection.count_documents({})
    return (expiries != [86400] or document_count != 100) and (
        f"expireAfterSeconds is {expiries}, expected 86400; {document_count} of 100 "
        "documents remain"
    )


def check_commands():
    with Cluster(shard_count=1, ttl_interval_ms=1000) as cluster:
        router, client = PartitionedRouter(cluster), cluster.connect(1)
        violations = [check(client, router) for check in (check_expiry, check_index, check_user)]
    return "; ".join(filter(None, violations))


enter_network_namespace()
run_case(check_commands)
